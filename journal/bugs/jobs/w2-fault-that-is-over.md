# W2: time in a queue counted against a job after a fault

Found by an outside reviewer of 0.2.0.

**How it showed.** After an outage of a second, or two deaths, a job's retry waited behind another job. It failed at its deadline, for a fault that was long over.

**Cause.** A slot kept the sentence of its last fault until a worker reported progress, and all that time counted as a stall.

**Fix.** The sentence lasts until 3 s after the retry is published, and beyond that only while the retry runs and shows no life. A fault that lasts renews it with each failure.

**Tests.** Three scripts in `slot.txt`, and `test_w2_` in `tests/regressions/jobs/test_hangs.py`. That now keeps the worker busy with a read that waits, in place of a long job.

A wait for room in memory still counted, until [B5](b5-queue-for-memory.md) was mended.

**Cost.** On a busy cluster, a job with a lasting fault takes longer to reach its deadline, as its waits in the queue no longer count.

**Second reader.** A lasting fault still failed its job, with the true reason: with a deadline of 10 s, after 10 s on an idle cluster, and after 82 s on a busy one.
