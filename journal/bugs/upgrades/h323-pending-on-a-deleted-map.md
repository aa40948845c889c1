# H323: a pending job on a deleted map counts its legend's no-data after the upgrade

**Found by** the independent test of the later cluster fixes.

**How it showed.** 0.3.0 accepts `density` on a map with a saved legend, and the map is deleted while the job is pending. After the upgrade the job ends as done with 21,600 cells in place of 17,208. From 7bab56d9 it is the same. Without the deletion it fails with a reason.

**Cause.** `legends_saved_for` looks only among the live maps, and takes a version that is gone as having no legend. It should look in the trash too. As we read it, a replaced map, a mask and zones have the same gap.

**Fix.** The legend is taken from that version under any name, or in the trash. A job does not record the version of its zones, so those are the last version with their name from before the job, live or in the trash. If that was purged, its legend is unknown, so the job fails.

**Test.** `test_h323_` in `tests/regressions/upgrades/test_pending_on_a_deleted_map.py`, with a control case, and for zones `test_pending_as_fresh.py` and `test_pending_without_its_names.py` beside it.

**Cost.** One pass over the maps, the sets and the trash in memory, for each attempt at an earlier job. It was not timed.
