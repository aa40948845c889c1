# B1: one map that the bucket refused held up the jobs on all others

Found by a tester of jobs under faults in the store and under load.

**How it showed.** One map's objects were archived. With a job on it on every control node, nobody took over from a dead node. With one such job, a healthy job beside it began afresh twelve times.

**Cause.** A node with any stuck job took itself for unfit. It then stopped its heartbeats, which gave all its jobs away, and took none.

**Fix.** While the store answers, a job that cannot read its own map, regions or request no longer makes its node unfit. The heartbeat says for how long that job has been stuck,
and another node takes it alone, after the same time as before. The same holds for a read that hangs. A node that gets no proof, or cannot store a result, still gives up everything, since every job needs those.

**Tests.** `test_b1_` in `tests/regressions/jobs/test_unreadable_map.py`.

**Cost.** One more field in the heartbeat.

**Second reader.** Sixty jobs on a map that was refused, failed or hung held up no other user, and such jobs failed at their deadline. Found that a node whose reads of maps all hang keeps its queue for minutes ([J20](../jobs/j20-queue-behind-stuck-jobs.md)).
