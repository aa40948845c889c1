# W7: one user's polygons filled a lane, which then dropped everybody's tasks

Found by an outside reviewer of 0.2.0.

**How it showed.** Sixteen jobs with 64 MiB of polygons each took NATS to its limit. Another user's job of 64 x 64 cells took 176 s.

**Cause.** Each task, and each of its copies, carried its polygons and its request into queues that share 1 GiB.

**Fix.** Neither waits in a queue if together they are over 2 KiB, or 256 bytes in a copy. The worker that takes the task asks its lead, which sends them straight to it (`TaskBody`).

**Tests.** Scripts in `lead.txt` and `worker.txt`, and `test_w7_` in `tests/regressions/jobs/test_hangs.py`. That now runs two such jobs, and requires that the lane's server grows by under 100 MiB.

**Cost.** One more round trip before such a task starts, and a new format of messages.

**What failed.** At first a task that waited for its body counted as work in hand. In one seed of 17,000, the tasks of dead leads then each held a worker for 9 s. It now counts as an unconfirmed copy does.

**Left.** A lane still does not acknowledge a task. One that it drops is replaced by the lead's [next copy](../jobs/w4-pool-that-is-gone.md).

**Second reader.** The original case, with sixteen jobs, passes, and the smaller test fails on 0.2.0. Jobs with long polygons gave the same results while workers and lanes were killed.
