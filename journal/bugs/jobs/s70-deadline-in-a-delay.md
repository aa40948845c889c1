# S70: a sound job could reach its deadline while its retry was still held back

Found by the simulator, at seed 13006826 of b3e8c895. It has not been shown on real nodes.

**How it showed.** One worker was left. A job that kills workers silently ran beside a sound one, whose worker also died 27 times by bad luck. The last death was at 236 s.
The sound job failed at 257 s, saying that its workers die, though its next try would have succeeded. No number was wrong.

**Cause.** The other job's kills count among this task's deaths, so its retries are up to 30 s apart (`delay_after_deaths`). That delay counts against the deadline (`Slot::note_fault`).

**Fix.** From a task's 25th death, the job's status says that its retries are far apart, and its deadline is later by the longest such wait, 33 s.
So a job whose workers stop dying before `job_stall_seconds` have passed gets its retry. Not counting the delays at all would have let a killer live many times as long.

**Test.** `HeldBackRetries` in `tests/unit/control/setbacks_test.cpp` joins a real slot to the deadline. Without the fix, 30 of its 50 jobs fail.
It replaces a replay of the seed, whose story had since changed. At b3e8c895 that seed fails, and passes with the fix.

**Cost.** A job that kills workers silently goes on for 33 s more.

**Left.** After a long outage of the store, retries are up to 15 s apart, and those had no such allowance. That was [U80](u80-store-returns-before-the-deadline.md).

**Attacked** by a tester, only briefly: on real nodes, a job whose only worker was killed 30 times until just before its deadline was done, though it never got to the long delays.
With kills that went on, the status had the new sentence from the 33rd. That run ended at 170 s with the job still pending under a deadline of 100 s, so its failure was not seen.
A second run went on to the end. Under a deadline of 100 s and endless kills, the job failed at 141 s, of which 134 s were shown as waiting. Before the fix, those were 108 s and 101 s.
A tester also found `HeldBackRetries` stricter than the replay, which was allowed to fail: it pins the deadline from both sides, and 30 of its jobs fail without the allowance. It covers one task, not a whole cluster. The seed still passes.
