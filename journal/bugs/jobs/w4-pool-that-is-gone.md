# W4: a job stood still when a busy cluster shrank

Found by an outside reviewer of 0.2.0.

**How it showed.** Two of six workers died, which halved the number of pools. A running job stood at 60% for as long as another user kept the rest busy.

**Cause.** Its leaves lay in a queue that nobody pulled any more. Copies of any lost task went only to the spare queue, which only idle workers pull.

**Fix.** The driver tells each root which pools there are, and each lead tells the leads below it. Leaves that wait for a pool which is gone or empty are published again at once.
From the third copy on, one also goes to a queue that busy workers pull, each time of another pool. A worker that refers a task to a partner tells the lead, which sends a copy if nobody takes it within 2 s.

**Tests.** `test_w4_` in `tests/regressions/jobs/test_hangs.py`, and scripts in `lead.txt`, `slot.txt`, `driver.txt` and `referral.txt`.

**Cost.** A task that waits over 11 s gets more copies, and after 43 s may run in a pool that has not cached it. One more message for each referred task.

**Second reader.** Killed six of twelve busy workers and froze two, under a job with leads, medians and regions. It stood for 2 s at most, and gave the same result.
