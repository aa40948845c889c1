# O105: after a restore, the collector removed a map whose import was pending in the upgrade

Found by the independent test of the operator's tools.

**How it showed.** An import that 0.3.0 had accepted was done after the backup. The restored ledger ran it again, which failed, and the only copy of the map was removed after `trash_expiry_seconds`.

**Cause.** Such a job's folder ends in `_apart`. The take-over listed it, and gave that name to a function that adds the ending. So its list of folders to keep named one that did not exist. The count of failed imports' bytes made the opposite mistake.

**Fix.** `control/garbage/suspects.h` lists and names those folders for the collector, the take-over and that count. A list that 7bab56d9 wrote is corrected as it is read, so the upgrade saves such a map if it is still there.

**Test.** `test_o105_` in `tests/regressions/upgrades/test_across_releases.py`, and `TrashTest.AMapThatLiesApartIsKeptWhicheverReleaseTookOver`.

**Cost.** None.
