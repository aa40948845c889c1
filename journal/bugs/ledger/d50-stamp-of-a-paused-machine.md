# D50: a machine that woke after it had been replaced made the cluster refuse its own store

Suspected by a reader of the fix of [Z9](z9-twin-machines.md), and then reproduced.

**How it showed.** A control node was paused, and its successor was restarted five times or more. The old one woke and made one change. Every node then called the store an old copy, and refused all changes.

**Cause.** A node kept the last stamps of only its four latest processes. The one that woke wrote its own into the ledger, although that had been removed.

**Fix.** Such stamps are moved to `ledger/retired/`. No proof lists that, and it is looked at only before a store is called an old copy.

**Test.** `test_d50_` in `tests/regressions/nodes/test_twins.py`.

**Cost.** One or two empty objects stay in the store for each start of a control node.

**Second reader.** A tester read the change and ran its test on a busy machine, and found no fault.

**Attacked.** A tester rolled the store back after the old machine had woken. The stamp that it wrote had replaced its successor's, so the old copy was taken (B71). A store that was copied anew was refused.
