# B51: a late restore undid a newer delete of its name

Found by a tester. It is a hole in the fix of [C22](c22-free-names.md).

**How it showed.** `trash restore` got no answer. The name was filled and deleted again, and then the old map came back under it.

**Cause.** A restore looked at the item's revision, but not at the name's last delete.

**Fix.** It takes `free_since`, which is the revision of the list of the trash. The command line sends it.

**Test.** `test_b51_` in `tests/regressions/requests/test_late_trash_requests.py`.

**Cost.** One read of the ledger for each restore.

**Attacked.** A tester restored maps as soon as they were deleted, through each node, after a take-over, and with a client or a cluster of 0.2.0. None was refused.
