# G2 (open): a job that ended while the store was away can move back after two old disks

Found by a tester of the proof of the store.

**How it shows.** The store is away. A job is cancelled, or its last step had just been proven, and a read shows it as ended. Before the store is back, two control nodes
return on disks from before that end. The job is pending again, and runs again. An import then needs its source again, and its map is not listed meanwhile.
No answer to a change is affected: the cancel got 503.

**Cause.** Reads go on without the store, on the strength of every member having the change ([C11](bug-c11-unmarked-job.md)).

**Why it is open.** While the store takes no write, two old disks and two good ones look the same, and two good ones must carry on. So whatever becomes visible in
an outage can be undone in this way. The only cure is to show nothing new, but deadlines, cancels and reads must go on then. For `done` alone, a node could
answer 503 until the marks cover the end. That would refuse a user's whole list of jobs in most outages under load, and on any node that has lost the store. It was not built.

**Tests.** The two `test_g2_`, which are expected to fail.
