# K109: a job goes on getting workers killed (open in part)

Known from [the failure policy](../../failure-policy.md), and shown by the independent test under load and faults: one job got workers killed 19 times before its deadline.

**Cause.** A death counted only if the worker crashed, or was over its own memory budget. And only the node that had answered a deadly query refused it afterwards.

**Mended.**

- A control node tells the others of such a query, and all refuse it for ten minutes. One that starts later, or misses the message, may lose two more workers to it.
- A task that has lost a worker makes the next keep a note, with the kernel's count of kills for lack of memory. If that count has grown when the worker starts again, the death counts.
  So a job that is too large for its workers' machines fails at the fourth. The count is the whole machine's, so three other kills at just those times would fail a sound job.
  This was tested with a stand-in for `/proc/vmstat`, and not under a real limit.
- A watchdog for memory leaves no such count. So that note also counts if the machine had under an eighth of its memory left, and less than the worker held. This was tested with a stand-in for `/proc/meminfo`.

**Open.** A watchdog may also kill while memory is plentiful, as in `test_k109_`. To the cluster, those are the very same events as an operator's kills that happen to hit one task in turn:
the same signal, at the same point of the same task. So any rule fails both jobs or neither.
An operator's kills must not fail a sound job, and the simulator demands that one outlives 27 of them. Such a job still ends at its deadline.

**Tried.** We counted every such note, whatever the memory. `test_k109_` then passed, but the same eight kills failed the sound job of `test_a_watchdogs_kills_count_only_`. We undid it.

**Cost.** One more field in a task, and one more message. A task that has lost a worker writes a small file on the next.

**Tests.** `tests/regressions/jobs/test_killed_workers.py`. Its `test_k109_` shows what is open.
