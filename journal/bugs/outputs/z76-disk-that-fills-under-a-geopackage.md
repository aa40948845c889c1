# Z76: a disk that filled at the wrong moment cost a GeoPackage its old table

Noticed while mending [Y70](../in_qgis/y70-one-way-for-qgis-tables.md).

**How it showed.** A tmpfs was filled just after QGIS had checked for room. With 20 to 36 kB left, the job failed, and yet the old file had been changed. A SpatiaLite table in WAL mode lost two triggers.

**Cause.** On a full disk SQLite ends the transaction and deletes its journal. GDAL goes on with the statements that remove the old table, which now have room, and each is committed. As it closes a file, it also finishes the work on the new table.

**Fix.** A second connection reads a GeoPackage until the plug-in commits, so nothing else can be committed. In WAL mode, nothing is written before that commit.
After a failure, the connection is made read-only before it is closed.

**Test.** `test_z76_` in `tests/regressions/in_qgis/test_qgis_databases.py`. By hand: GeoPackage, SQLite and SpatiaLite in both modes, on a tmpfs with 35 amounts of room, and while open, edited, read or written by another.

**Cost.** The changed pages stay in memory until the commit. A geodatabase (`.gdb`) needed [a fix of its own](e82-disk-that-fills-under-a-geodatabase.md).

**What failed.** With a second connection, a SpatiaLite file could stay locked after the failure. It gets none; no amount of room harmed it without one.

**Attacked.** A tester wrote tables into the GeoPackage of the job's own map and polygons, while it was open, being read and being edited. All were written. No disk was filled.
