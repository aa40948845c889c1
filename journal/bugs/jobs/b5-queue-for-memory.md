# B5: waiting for room in a worker's memory counted against a job

Found by a tester of jobs under faults in the store and under load.

**How it showed.** Six users each submitted four jobs that fit alone. With no fault at all, some failed by the deadline as "short of memory".

**Cause.** A task that was stopped to make room reported an outage, and each outage counts until a little after its retry. Which task is spared is chance, so one job could lose many times.

**Fix.** A slot and a lead take that for a queue, as a driver already did for a root. A leaf that finds no room while no other leaf runs on its worker has nothing to wait for.
That still counts, with a reason of its own, so the job ends.

**Test.** `test_b5_` in `tests/regressions/limits/test_memory_queue.py`.

**Cost.** The status no longer says that a job waits for memory. Which task is spared is still chance, so a job beside many large ones waits for no fixed time.

**Second reader.** With leads, four cores and three tight limits on memory, the jobs of four users were all done or truly too large. None waited for ever.
