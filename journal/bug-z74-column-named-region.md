# Z74: `Result.regions` cannot be saved as a GeoPackage if the polygons have a column `region` (open)

Found by a tester of the clients.

**How it shows.** `result.regions.to_file("out.gpkg")` raises an error. `to_file(..., index=False)` works.

**Cause.** GeoPandas makes a column of the index, which is named `region` too.

**What failed.** An index without a name broke joins with `Result.classes` ([A72](bug-a72-unnamed-index-of-regions.md)), which is worse, so we undid that. A suffix on the user's column would break code that reads it.

**Test.** `test_z74_` in `tests/regressions/test_region_files_in_clients.py`, expected to fail.
