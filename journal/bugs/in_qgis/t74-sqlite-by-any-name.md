# T74: QGIS still refused most tables in SQLite

Found by a tester of [Q54](q54-table-in-sqlite.md). The fixes of N53 and Q54 caused it.

**How it showed.** `metrics.sqlite` "would lose rows". A second run into `out.gdb` was refused, since that is a folder.

**Cause.** The check read the file's first table. Once GDAL lists all tables, that is its own `geometry_columns`, unless the name sorts earlier.

**Fix.** The check leaves hidden tables alone. In a geodatabase that exists, the table is replaced as in [Y70](y70-one-way-for-qgis-tables.md).

**Test.** `test_t74_` in `tests/regressions/in_qgis/test_qgis_publishing.py`.

**Cost.** The geodatabase keeps its other tables, where 0.2.0 removed them.

**What failed.** Polygons in `plots.sqlite` were still refused, until [Z75](z75-polygons-in-sqlite.md). QGIS 3.22 truly drops their CRS, as it did in silence for 0.2.0, and takes no other layer options. `ogr:plots.sqlite` keeps it.

**Attacked.** A tester ran the first case again, and wrote twice into a geodatabase. It held, but the second run lost the polygons' `fid` (F71).
