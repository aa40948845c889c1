# R73: a start that failed turned a clean stop into a death

Noticed by a developer, and mended together with [C12](bug-c12-third-crash.md).

**How it showed.** It was found by reading. A control node was stopped with SIGTERM, and its next start failed on a taken port. The start after that counted a death against the jobs that it had been running.

**Cause.** The node's note of a clean stop was erased as soon as it was read.

**Fix.** It is erased only once the node serves. A node that executes itself anew for its lost threads writes it too.

**Test.** `test_r73_` in `tests/regressions/test_failed_starts.py`, which fails on 0.2.0. The fix cost nothing.
