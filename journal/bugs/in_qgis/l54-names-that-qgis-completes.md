# L54, N62: QGIS's destinations were not read as QGIS reads them

L54 was found by a tester of [N53](n53-files-of-qgis.md), and N62 while mending it. That fix caused both.

**How they showed.** L54: a second run with `classes.json`, `.dbf`, `.xml` or `classes_0.5km` failed after the census, because its own output was "in the way".
N62: `ogr:all.gpkg` replaced the whole file, where QGIS adds a table and keeps the others.

**Cause.** The plug-in completed only a name without a dot, and dropped the provider's name.

**Fix.** QGIS first writes an empty table in memory, which shows how it completes the name. That name is checked against the inputs and the other outputs, and is staged.
The folder of a PDS4 table (`.xml`) stays, and only its two files are replaced. A destination that names a provider is left to QGIS.

**Tests.** `test_l54_*` and `test_n62_*`.

**Cost.** Two empty tables in memory for each output. Like any table that is added to a database, `ogr:all.gpkg` is outside the step that publishes all files together.

**Attacked.** A tester ran twice into each of 26 destinations, before and after. It held, except that `.sqlite` had come to be refused (Q54).
N62 did not hold: the other table stays, but gets the new rows ([Y50](y50-rows-in-another-table.md)). Inputs and other outputs in that file were spared.
