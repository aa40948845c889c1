# Y50: `ogr:all.gpkg` in QGIS appends the rows to another table

Found by a tester of [N62](l54-names-that-qgis-completes.md). Version 0.2.0 has it too.

**How it shows.** The file held a table of 2 plots. A census with `CLASSES="ogr:all.gpkg"` reported success, left the new table `all` empty, and made 7 plots of the 2.
Each further run adds 5 more. A `.sqlite` file fares alike. A new file, and a destination that names its table, are written rightly.

**Cause.** Such a destination is left to QGIS, and QGIS 3.22 then writes to the file's first table. Its own algorithms do the same.
`Sink.write` counts the rows afterwards only if a table was named, and `test_n62_` compares only the tables' names.

**Fix.** If the file is a database, the plug-in names the table after the file. A file of another kind, such as a workbook, is refused before the census if its first table has another name.
A second run then doubled the rows of a table without shapes in a `.sqlite` file, as it always had if the table was named. Such a table is now dropped just before it is written.

**Test.** `test_y50_*` in `tests/regressions/outputs/test_full_disks_and_open_layers.py`.

**Cost.** `ogr:FILE.xlsx`, `.ods` and `.kml` cannot be added to such a file. They used to spoil its first table.

**What failed.** With a sheet named, QGIS 3.22 cannot open the sheet that it has just made. The layer option `OVERWRITE=YES` did not replace the table in `.sqlite`.

**Attacked.** A tester wrote twice to each of 18 names, before and after the fix. It held. Two older bugs showed ([Z51](z51-rows-lost-in-flatgeobuf.md), [Z52](z52-new-sqlite-file.md)).

**Replaced since.** [Y70](y70-one-way-for-qgis-tables.md) does without QGIS's way of writing these files.
