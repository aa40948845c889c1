# Q52: a table that QGIS was told to write into a shapefile deleted the polygons

Found by a tester of the fixes. It is a hole in the fix of [L55](l55-tables-in-spatialite.md).

**How it showed.** With `ogr:dbname='plots.shp' table="x"` as the output, the job's own polygons were deleted.

**Cause.** Only the names of the tables were compared, but QGIS deletes a file that is no database before it writes a table there.

**Fix.** Such a destination counts as the whole file, unless that is an SQLite database, as a GeoPackage is.

**Test.** `test_q52_` in `tests/regressions/in_qgis/test_qgis_publishing.py`.

**Cost.** A table cannot be added to an input in another format, even if that format could hold both.

**Attacked.** A tester read the change and ran the first case again. It held.
