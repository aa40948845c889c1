# A72: `Result.regions` cannot be joined by `region` if the polygons have a column `REGION`

Found by a tester of [Z74](z74-column-named-region.md), whose fix caused it.

**How it shows.** `result.regions.join(result.classes)` raises "cannot join with no overlapping index names". `merge(on="region")` and `reset_index()["region"]` raise a KeyError.
All three worked before that fix, and so did saving as GeoJSON or a shapefile. Saving as a GeoPackage did not.

**Cause.** The index gives up its name, so that the table can be saved.

**Fix.** That fix is undone, so [Z74](z74-column-named-region.md) needed another.

**Test.** `test_a72_` in `tests/regressions/regions/test_region_files_in_clients.py`, which fails without the fix.

**Cost.** None beyond Z74's other fix, since this one only took code away.
