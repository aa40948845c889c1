# D23: a left-over restore answers if its node starts first (open)

Found by a tester of the fixes.

**How it shows.** One node had restored an older backup, and another took over from a newer one. Started before the others, the first gave 404 for a job that was done.

**Cause.** The fix of [R20](bug-r20-leftover-restore.md) looks only for other control nodes that run.

**Why it is open.** It was found too late for a fix to be tried. A restore could note the store's generation, and its node could refuse once that has changed.

**Test.** `test_d23_` in `tests/regressions/test_later_restores.py`, which is expected to fail.
