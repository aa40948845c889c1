# D58: a key that was used again for another revision succeeded, and changed nothing

Suspected by a check of the promises, and then reproduced.

**How it showed.** A name was deleted and filled again. A delete of the new version with the first one's key got 204, and the name stayed.

**Cause.** A receipt did not know its request's `if_revision`, so the second passed for a repeat.

**Fix.** It has that in a member of its own, so that nodes of 0.2.0 still know a repeat in an upgrade.

**Test.** `test_d58_` in `tests/regressions/requests/test_late_trash_requests.py`.

**Cost.** About 30 bytes for each receipt.

**Attacked.** A tester repeated five kinds of change through each node, and some after a restart and between this version and 0.2.0, both ways. It held.
