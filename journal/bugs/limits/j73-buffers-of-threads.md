# J73: the buffers that a worker's threads keep were on no budget

Traced by a developer, after a tester saw a worker of one core at 980 of its 1,024 MiB ([the third check](../../checks/promise-check-3.md)). We saw no worker die of it.

**How it showed.** Eight users asked at once for large tiles of noise, and for jobs that outgrow their memory. The worker peaked at 848 and 903 MiB, though its tasks may hold 640.

**Cause.** A thread keeps up to 96 MiB of buffers from task to task. No meter counts them, and a core has six threads.

**Fix.** Together they may have a quarter of the limit on all tasks. Beyond that, a thread ends after its task. The same two loads then peaked at 721 and 742 MiB, in one run each. We did not have the tester's own load.

**Test.** `SharedLimit.TheBuffersThatThreadsKeepHaveAQuarterOfItTogether`, which fails without the fix.

**Cost.** While several users run costly tasks on one core, more of those begin on a new thread and allocate their buffers afresh. We did not measure that time.

**Second reader.** Read the change, and found nothing. Eight jobs with large answers and paused nodes were right. The peaks were not measured again.
