# O52: after a restore that was refused, a rehearsal served the earlier one

Found by a tester of the operator's tools. It is a hole in the fix of [D22](d22-refused-restore.md).

**How it showed.** Tuesday's restore was refused, since Monday's rehearsal still ran. The next rehearsal showed Monday's backup.

**Cause.** Only `take-over` looked whether a later restore had been begun.

**Fix.** A node does not start on such a restore either.

**Test.** `test_o52_` in `tests/regressions/backups/test_later_restores.py`. The fix cost nothing.

**Attacked.** A tester mixed good, damaged and missing backups, and restored again after a refusal. It held.
