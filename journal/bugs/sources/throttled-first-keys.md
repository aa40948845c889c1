# An import failed at once if STS was busy at a node's first search for keys

Found by the independent test of buckets and deployment, as a lead.

**How it showed.** STS answered 400 Throttling, and the import ended as `bad_input`.

**Cause.** Only 429 and statuses from 500 on counted as passing.

**Fix.** So do STS's codes for throttling, and for an identity provider that it cannot reach.

**Test.** `tests/regressions/sources/test_throttled_keys.py`, with a stand-in for STS.

**Cost.** None.

**The same with a `credential_process`.** One that failed before it had ever given a node keys failed the import, so a restart during an outage decided a job's fate.
Its exit status does not tell an outage from a mistake, so now the job waits and names the cause. Only 126 and 127, with which the shell says that it cannot run the command, fail it at once.
The cost is that a wrong profile fails an import only after `job_stall_seconds`. The same file has the test.
