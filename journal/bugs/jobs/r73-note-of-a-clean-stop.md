# R73: a start that failed turned a clean stop into a death

Suspected by an outside reviewer of 0.2.0, and mended together with [C12](c12-third-crash.md).

**How it showed.** A control node was stopped with SIGTERM, and its next start failed on a taken port. Its note of the clean stop was then gone, so the start after that would count a death against its jobs.

**Cause.** The note was erased as soon as it was read.

**Fix.** It is erased only once the node serves. A node that executes itself anew for its lost threads writes it too.

**Test.** `test_r73_` in `tests/regressions/nodes/test_failed_starts.py`, which fails on 0.2.0. The fix cost nothing.
