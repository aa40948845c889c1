# P72: reads stop while a store's folder is away

Found by a tester.

**How it shows.** With the folder renamed away, a control node answers 503 even to reads that need only the ledger: maps, jobs, tokens and the cluster's status.
[The manual](../../../docs/operations/recovery.md) says that reads go on while the store is away, and in a bucket's outage these do. The message names the folder.

**Cause.** A missing folder counts as the wrong store, and `LedgerWhileFit` then cuts the node off from the ledger. That is meant for one node that has lost its mount: its jobs and clients move to the others.

**Why it stayed open in 0.3.0.** No fix was tried. Readiness, heartbeats and the scheduler all rely on that one cut, and each would need a guard of its own before reads could pass it. It costs only availability.

**Looked at again.** Letting reads through the cut takes one line. But the polls would then succeed, and it is their failure that sends waiting clients to another node and keeps the scheduler from starting jobs.
A mistake there would make jobs hang on a node that has lost its mount, which is worse. No code was written.

**Fix.** While the folder is gone or gives no answer, reads pass the cut. The polls then carry no heartbeat and drive nothing but the clients' waits, as on a restored node. A folder that holds another store, or a copy, still cuts off all. A second test has one node of three lose its mount while it has a job.

**Test.** `test_p72_` in `tests/regressions/store/test_missing_folder.py`.
