# C8: one 403 from the store failed an acknowledged job

Found by an outside reviewer of 0.2.0.

**How it showed.** A single 403 on the put of a result failed the job as `bad_input`. A control node whose key was withdrawn failed every job that it accepted.

**Cause.** Only `unavailable` counted as an outage, and a 403 or `EACCES` is `denied`.

**Fix.** Every call to the cluster's own store passes its circuit breaker, which now turns `denied` into `unavailable`. So the job waits, the node
counts as having lost the store, and the others take over. An import's source is another store, and its refusals still fail the import.

**Tests.** The two `test_c8_`.

**Cost.** If every node's rights are wrong, a job waits until its deadline and says why, where it used to fail at once.

**What failed.** A tester of the proof found that one object which may not be deleted now ended every round of the collector (G3), since that looked like an outage.
The collector now asks the store and the ledger something else, and goes on if they answer. The test is `test_g3_`.

**Second reader.** A job on a map that every node is denied failed at its deadline with the store's reason, and other jobs were not slowed. But one object that may not be deleted stopped the collector (G3).

**Another reader.** Six purged maps whose deletes got 403 or 500 stopped neither the collection of a result nor new jobs, with three control nodes.
