# Z1: raising `task_memory_bytes` as the manual said did nothing

Found by a tester of the operator's procedures.

**How it showed.** A job failed, and asked for a higher `task_memory_bytes`. After the documented steps it failed in the same way.

**Cause.** The manual said that only `cache_bytes` needs a restart of the workers. They read four more settings as they start.

**Fix.** It names all five. That costs nothing.

**Test.** `test_z1_` in `tests/regressions/limits/test_job_memory.py` restarts the nodes that the manual names.
