# D22: a restore that is refused leaves the earlier one (open)

Found by a tester of the fixes.

**How it shows.** The node still ran from a look at Monday's backup, so the restore of Tuesday's was refused. The node was stopped, and `take-over` went on from Monday's.

**Cause.** The fix of [R23](bug-r23-earlier-restore.md) removes the earlier restore only once it holds the node's folder, and a running node reads from it.

**Why it is open.** It was found too late for a fix to be tried. `take-over` could refuse after any restore that failed. The operator is told of the refusal, and can still restore the right backup afterwards.

**Test.** `test_d22_` in `tests/regressions/test_later_restores.py`, which is expected to fail.
