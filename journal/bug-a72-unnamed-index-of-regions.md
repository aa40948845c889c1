# A72: `Result.regions` cannot be joined by `region` if the polygons have a column `REGION` (open)

Found by a tester of [Z74](bug-z72-regions-in-python-and-r.md), whose fix caused it.

**How it shows.** `result.regions.join(result.classes)` raises "cannot join with no overlapping index names". `merge(on="region")` and `reset_index()["region"]` raise a KeyError.
All three worked before that fix, and so did saving as GeoJSON or a shapefile. Saving as a GeoPackage did not.

**Cause.** The index gives up its name, so that the table can be saved.

**What was tried.** No fix. The user's column could get a suffix instead, as one that is named like a metric does.

**Test.** `test_a72_` in `tests/regressions/test_region_files_in_clients.py`, expected to fail.
