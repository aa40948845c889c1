# P72 (open): reads stop while a store's folder is away

Found by a tester.

**How it shows.** With the folder renamed away, a control node answers 503 even to reads that need only the ledger: maps, jobs, tokens and the cluster's status.
[The manual](../docs/operations/recovery.md) says that reads go on while the store is away, and in a bucket's outage these do. The message names the folder.

**Cause.** A missing folder counts as the wrong store, and `LedgerWhileFit` then cuts the node off from the ledger. That is meant for one node that has lost its mount: its jobs and clients move to the others.

**Why it is open.** No fix was tried. Readiness, heartbeats and the scheduler all rely on that one cut, and each would need a guard of its own before reads could pass it. It costs only availability.

**Looked at again.** Letting reads through the cut takes one line. But the polls would then succeed, and it is their failure that sends waiting clients to another node and keeps the scheduler from starting jobs.
A mistake there would make jobs hang on a node that has lost its mount, which is worse. No code was written.

**Test.** `test_p72_` in `tests/regressions/test_missing_folder.py`.
