# C12, H7: a poisonous job crashed a third control node, while its reason said two

Found by an outside reviewer of 0.2.0.

**How it showed.** The test of poisonous jobs failed now and then. With the ledger paused during the first crash, it failed every time.

**Causes.**

1. A restarted node started an inherited job before it looked whether that very poll showed the job as taken over or ended.
2. A dying node had one second and one write to count its crash.
3. Found by reading: another node could claim the job just after its restarted driver had announced it, so that both ran it.

**Fix.** Attempts that are moot are dropped before any starts. A crashed node tries to count its crash after every poll, and lives until
the ledger shows it, for at most 20 s. It also writes the job to the file `crash`, and its next life counts that before it starts anything. Each
crash has an id in the job's record, so none counts twice. A job that has crashed a node is announced before each start, its driver is given more
time to speak, and a claim on it fails if that driver has written a heartbeat since.

**Tests.** The two `ACrash...` tests and `ARestartedNode...` in `takeover_test.cpp`, and the cases of C12 and H7.

**Cost.** `JobRecord` has a new field, `crash_ids`. While the ledger is away, a crashed node is restarted up to 19 s later. After a job's first
crash, each further takeover of it takes 0.6 s longer.

**What remains.** A node that is cut off from the ledger as it crashes cannot tell anybody. Its crash counts only once it is back, and until then the job is
rightly treated like that of any silent node.

**Second reader.** With the ledger away for longer than the 20 s that a crashed node waits, the job still crashed only two.
