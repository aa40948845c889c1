# D602: a sound pending job on maps in two zones of UTM failed in the upgrade

**Found by** the independent test of the last fixes. The fix of [R404](r404-pending-jobs-that-still-run.md) caused it, so no release has it.

**How it showed.** Squares in degrees that lie 6 degrees apart were said to lack a CRS.

**Cause.** 9° E in zone 32 has the coordinates of 15° E in zone 33, and any vertex on one map was compared with any on the other.

**Fix.** A region or polygon is compared only with itself, by its name.

**Cost.** One region whose own parts lie exactly a zone apart may still fail, and must be submitted again.

**Test.** `tests/regressions/upgrades/test_pending_in_two_utm_zones.py`.
