# K4: leaves that had hung kept all of their user's turns

Found by an outside reviewer of 0.2.0.

**How it showed.** One pack was a pipe, its job was cancelled, and the file was put back. That user's jobs on a sound map never ran again.

**Cause.** A leaf counted as running until its thread returned, and a user may run one leaf on each core.

**Fix.** A leaf that [hangs](w5-hung-step.md) gives up its turn and its place among the leaves that the worker holds, and its thread is replaced.

**Tests.** `test_k4_` in `tests/regressions/jobs/test_hangs.py`; the script `ALeafThatHangsGivesUpItsTurn` in `worker.txt`; the fault `reads-hang` of `tests/faults`.

**Cost.** A job whose every read hangs now costs each core a thread every 15 s, until its deadline. Its workers renew themselves about every three minutes meanwhile.

**Second reader.** With own and shared caches, let every pack hang, then fail, then mended them: old and new jobs gave the right result within 3 s. Found that on a slow but steady store a worker piles up reads until it hardly advances (J1).
