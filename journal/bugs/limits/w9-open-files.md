# W9: a worker never raised its limit of open files

Suspected by an outside reviewer of 0.2.0.

**How it showed.** A worker that was started with the usual soft limit of 1,024 kept it. With many cores on S3, its threads' connections can pass that. We did not run a worker that large.

**Cause.** Only control nodes raised the limit.

**Fix.** Workers raise it to the hard limit too. It costs nothing.

**Test.** `test_w9_` in `tests/regressions/limits/test_job_memory.py`.
