# W81: large leaves stopped each other again and again

Found while tracing [W80](w80-heap-in-pieces.md).

**How it showed.** Four users' jobs, each of half a second alone, took 9 to 52 s on one worker, and were stopped for memory 17 to 77 times. Only luck ended it, and no deadline would have.

**Cause.** A task is spared only when it looks at its meter between two steps. Within a step, the ceiling refuses whoever asks, which is mostly the task that has got furthest.
Nobody was spared then, so it started again at once, and stopped the next.

**Fix.** The leaves of jobs that have been stopped get one place on each core of that worker, in the order of their coming. A core's memory has room for any one of them.
A job is free again once one of its leaves is done. Jobs that were never stopped do not wait.

**Test.** `LeavesThatWereStoppedForMemoryStartAgainOneAtATime` in `tests/unit/cluster/scripts/worker.txt`. In 50 repeats, the four jobs took 4 to 12 s, and were stopped 6 to 19 times.

**Cost.** A stopped job may wait for another stopped job's long leaf, though both would have fitted this time. Its leaf is offered to other workers meanwhile.

**Attacked** by a tester: 36 rounds of four users' large jobs on one worker each ended within 32 s. With mixed jobs on one or two cores, with and without `RLIMIT_DATA`, every job ended, and those that were done had the digest of a run alone.
The longest wait was 79 s, for a job of 4 s among other users' longer ones.
