# Z52: `ogr:all.sqlite` in QGIS fails if the file is new

Found by a tester of [Y50](y50-rows-in-another-table.md). New files failed before that fix too.

**How it shows.** A census fails with "Loading of layer failed", and leaves an empty table. A second run succeeds, and so does a first one without `ogr:`.

**Cause.** QGIS makes the table and then opens the file again without naming it, and GDAL hides a table without shapes.

**Fix.** [Y70](y70-one-way-for-qgis-tables.md): QGIS no longer writes there.

**Test.** `test_z52_` in `tests/regressions/outputs/test_full_disks_and_open_layers.py`.

**Attacked.** A tester wrote one and two tables into a new file, twice. It held.
