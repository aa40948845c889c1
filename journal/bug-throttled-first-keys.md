# An import failed at once if STS was busy at a node's first search for keys

Found by the independent test of buckets and deployment, as a lead.

**How it showed.** STS answered 400 Throttling, and the import ended as `bad_input`.

**Cause.** Only 429 and statuses from 500 on counted as passing.

**Fix.** So do STS's codes for throttling, and for an identity provider that it cannot reach.

**Test.** `tests/regressions/test_throttled_keys.py`, with a stand-in for STS.

**Cost.** None.

**What is left.** A `credential_process` that fails before it has ever given a node keys still fails the import, with its own words. Its exit status does not tell an outage from a mistake.
