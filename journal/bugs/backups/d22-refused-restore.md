# D22: a restore that is refused left the earlier one

Found by a tester of the fixes.

**How it shows.** The node still ran from a look at Monday's backup, so the restore of Tuesday's was refused. The node was stopped, and `take-over` went on from Monday's.

**Cause.** The fix of [R23](r23-earlier-restore.md) removes the earlier restore only once it holds the node's folder, and a running node reads from it.

**Fix.** A restore first marks the earlier one as superseded, and `take-over` refuses such a one.

**Cost.** After a restore that was begun by mistake and refused, the right one must be run again.

**Test.** `test_d22_` in `tests/regressions/backups/test_later_restores.py`.
