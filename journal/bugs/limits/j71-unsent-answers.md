# J71: a worker's unsent answers were on no budget

Noticed by a developer, and listed among the limits.

**How it showed.** We froze a control node that led 16 jobs, but not its lane. The worker went on with their tasks, and kept each answer of 6.7 MB. It grew by 2.5 MB a second, for as long as we looked.
We saw no worker die of it.

**Cause.** An answer of over 2 MiB goes at its receiver's pace. Meanwhile it was on no meter, and was dropped only after a minute, or beyond 3 GiB.

**Fix.** Such answers count with the tasks' memory. While they hold over a quarter of its limit, the worker starts no leaf, and drops those whose receiver has been silent for 5 s. In the same run it stopped growing.

**Tests.** `Messages.ThatWaitCountAsMemoryAndTooManyDoNotWaitLong`, and `ItStartsNoLeafWhileItIsBehindWithItsAnswers` in `worker.txt`. Both use names that the fix brought, so they cannot run without it.

**Cost.** A frozen lead can keep such a worker from other jobs for 5 s at a time. A receiver tells each waiting sender every second that it is alive, where it did so every ten.

**Attacked.** A tester paused nodes for up to 14 s under jobs with answers of 8 MB, and put a worker on a link of 0.7 MB/s. All results were right, and the slow link took no longer than before. No log shows whether the worker passed that quarter.
