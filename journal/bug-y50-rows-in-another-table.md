# Y50: `ogr:all.gpkg` in QGIS appends the rows to another table (open)

Found by a tester of [N62](bug-l54-names-that-qgis-completes.md). Version 0.2.0 has it too.

**How it shows.** The file held a table of 2 plots. A census with `CLASSES="ogr:all.gpkg"` reported success, left the new table `all` empty, and made 7 plots of the 2.
Each further run adds 5 more. A `.sqlite` file fares alike. A new file, and a destination that names its table, are written rightly.

**Cause.** Such a destination is left to QGIS, and QGIS 3.22 then writes to the file's first table. Its own algorithms do the same.
`Sink.write` counts the rows afterwards only if a table was named, and `test_n62_` compares only the tables' names.

**Why it is open.** It was found too late to try a fix.

**Test.** `test_y50_` in `tests/regressions/test_full_disks_and_open_layers.py`.
