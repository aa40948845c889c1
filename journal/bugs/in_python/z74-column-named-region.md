# Z74: `Result.regions` cannot be saved as a GeoPackage if the polygons have a column `region`

Found by a tester of the clients.

**How it shows.** `result.regions.to_file("out.gpkg")` raises an error. `to_file(..., index=False)` works.

**Cause.** GeoPandas makes a column of the index, which is named `region` too.

**What failed.** An index without a name broke joins with `Result.classes` ([A72](a72-unnamed-index-of-regions.md)), which is worse, so we undid that. A suffix on the user's column would break code that reads it.
A subclass of GeoDataFrame that renames the index only in `to_file` saved the table itself. But GeoPandas makes a plain GeoDataFrame of every slice, copy or `to_crs`, and those still failed.
It also renamed a column in files that can be saved today, so we did not keep it. The bug gives an error, and never a wrong number.

**Fix.** The column gets a `_` after all, as one named like a metric always did. Code that reads it fails with a KeyError, and never with a wrong number.

**Test.** `test_z74_` in `tests/regressions/regions/test_region_files_in_clients.py`.

**Attacked** by a tester, after the undoing: a column `region` or `REGION` with distinct, repeated or numeric values, as the names or beside them. The join with `classes`, `for_class` and `to_file(..., index=False)` all worked.
