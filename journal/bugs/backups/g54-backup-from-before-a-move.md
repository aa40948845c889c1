# G54: a left-over restore of a backup from before a move still answered

Found by a tester of the fixes. It is a hole in the fix of [F51](f51-restore-on-a-new-disk.md).

**How it showed.** The node denied a job that the others had acknowledged.

**Cause.** Its address was not among the backup's members, so it passed for a new machine.

**Fix.** The exception is gone. Any later mark in the store silences the node, unless it is a rehearsal.

**Test.** `test_g54_` in `tests/regressions/backups/test_later_restores.py`.

**Cost.** A look at a backup while the cluster runs elsewhere takes `--rehearsal`.
