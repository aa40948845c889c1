# S70: a sound job can reach its deadline while its retry is still held back (open)

Found by the simulator, at seed 13006826. It has not been shown on real nodes.

**How it shows.** One worker is left. A job that kills workers silently runs beside a sound one, whose worker also dies 27 times by bad luck. The last death is at 236 s.
The sound job fails at 257 s, saying that its workers die, though its next try would have succeeded. No number is wrong.

**Cause.** The other job's kills count among this task's deaths, so its retries are up to 30 s apart (`delay_after_deaths`). That delay counts against the deadline (`Slot::note_fault`).

**What was tried.** No fix. A job might get the retry that it is waiting for before it fails.

**Test.** `test_s70_` in `tests/regressions/test_unlucky_jobs.py` replays the seed, and is expected to fail. A change to the simulator can alter the story, so a pass alone does not show a fix.
