# R23: after a failed restore, `take-over` used an earlier one

Found by a tester of backups and restores.

**How it showed.** Tuesday's backup was cut short, and the cluster went on from Monday's.

**Cause.** The earlier restore stayed until a later one had succeeded.

**Fix.** A restore removes it first.

**Test.** `test_r23_` in `tests/regressions/backups/test_unfinished_restores.py`.

**Cost.** None.

**Second reader.** A missing file leaves no earlier restore either. Found [D22](d22-refused-restore.md): one that is refused because the node runs does.
