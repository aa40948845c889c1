# Y70: most outputs that began with `ogr:` failed in QGIS

Found by a tester of [Y50](y50-rows-in-another-table.md), and while mending [Z51](z51-rows-lost-in-flatgeobuf.md) and [Z52](z52-new-sqlite-file.md). Version 0.2.0 has it too.

**How it showed.** A name with two dots failed, also with "Save to GeoPackage". So did a second run into `.csv` or `.geojson`, and a new `.ods` or `.gml`. Others gave a layer that QGIS could not open.
A job that failed had already replaced its table in a GeoPackage. `PATCHES=ogr:a.gpkg` made a file with the colon in its name.

**Cause.** These destinations were left to QGIS, which makes an empty table, guesses its format from all that follows the first dot, and opens it again to add the rows.

**Fix.** QGIS writes every table into memory, where it is read back. If the destination is a GeoPackage, an SQLite file or a `.gdb`, `databases.py` copies the table there in a transaction, which is committed as the job's files appear.
Any other file is published as if it had no `ogr:`, and refused if it would lose another table. The program's own layers refuse a provider's name. Rows that QGIS appends to a file are counted.

**Tests.** `test_y70_*` in `tests/regressions/outputs/test_full_disks_and_open_layers.py`. By hand: 20 names in three spellings, each twice, with and without shapes; a GeoPackage that is open and being edited; a full disk in 20 steps. All in QGIS 3.22.

**Cost.** A table needs free room for three times its size, and at least 300 kB. In `.sqlite`, the names of tables and columns keep their capitals and hyphens.
If a job writes to two databases and the second commit fails, the first stays. Other providers, such as PostgreSQL, are still left to QGIS.

**What failed.** A transaction alone did not protect the old table: on a full disk SQLite ends it, and GDAL goes on writing. So the room is tried first. Another program could still fill the disk in between ([Z76](../outputs/z76-disk-that-fills-under-a-geopackage.md)).

**Attacked.** A tester wrote into files that were open, edited or locked. That held, but a second run into SpatiaLite failed (F70), and SQLite and geodatabases lost the polygons' `fid` (F71).
