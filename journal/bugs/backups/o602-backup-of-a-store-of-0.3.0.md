# O602: a backup of a store of 0.3.0 was still taken for one of 0.2.0

Found by the independent test of the operator's tools.

**How it showed.** As [O501](o501-backup-taken-for-0-2-0.md), if the copy was from before the upgrade. An expired result could not be restored, and a deleted map came back with a new version.

**Cause.** The fix of O501 looked only for the note of a release, which 0.3.0 does not write.

**Fix.** A store with claims but no marks is not of 0.2.0 either. Claims alone would not show that, as a node that is upgraded alone claims its place while those of 0.2.0 still run.
So a copy of a store of 0.3.0 that has its marks, and has missed only the stamps, is still treated with the old care.

**Test.** `test_o602_` in `tests/regressions/backups/test_backups_of_a_running_store.py`.

**Cost.** None: the take-over has already read that listing.
