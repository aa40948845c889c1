# S111: the remedy for a full ledger did nothing for a week

Found by the independent test of buckets and deployment.

**How it showed.** With `job_expiry_seconds` and `result_expiry_seconds` at 1, the 429 stayed.

**Cause.** A job's record stays while its result is in the trash, and the advice left that setting out.

**Fix.** The refusals, the alerts and the manual name all three. Dropping such records would take away the promised time in the trash.

**Test.** `test_s111_` in `tests/regressions/nodes/test_documented_steps.py`.

**Cost.** None.
