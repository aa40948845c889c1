# Z52: `ogr:all.sqlite` in QGIS fails if the file is new (open)

Found by a tester of [Y50](bug-y50-rows-in-another-table.md). New files failed before that fix too.

**How it shows.** A census fails with "Loading of layer failed", and leaves an empty table. A second run succeeds, and so does a first one without `ogr:`.

**Cause.** Not traced. Probably QGIS cannot open the table that it has just made, since GDAL hides one without shapes. `with_table_named` names the table only if the file exists.

**Why it is open.** It was found too late to try a fix.

**Test.** `test_z52_` in `tests/regressions/test_full_disks_and_open_layers.py`.
