# W6: the roots of a control node had no limit together

Found by an outside reviewer of 0.2.0.

**How it showed.** 28 legal jobs, each waiting for one slow pack, took a control node past 8 GiB.

**Cause.** Each root had a limit of its own, but only workers had one for all tasks together.

**Fix.** All roots share six times `task_memory_bytes`. A large root that finds the node past that, in a step or after it, gives up all that it holds and starts again later. The oldest such job
goes first in memory until it ends, so all end in turn. That wait is a queue, and does not count against the deadline. A root keeps its merge's peak reserved while its result is concluded.

**Tests.** `test_w6_` in `tests/regressions/test_job_memory.py`. It now runs at an eighth of the size, and also requires that every job is done.

**Cost.** A job that makes room does its pass again.

**Left.** Answers that are still on their way in chunks are not counted here.
