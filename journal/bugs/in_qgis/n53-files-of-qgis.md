# N53: QGIS's tables were cut short, or replaced by a job that failed

Found by a tester who tried [A4](../outputs/a4-full-disk.md), [A5](../outputs/a5-geojson-crs.md) and [A9](../outputs/a9-outputs-together.md) in QGIS, and by a tester of the clients ([T50](t50-tables-of-qgis-on-a-full-disk.md)).

**How it showed.** On a full disk, a `.geojson`, `.dbf`, `.xlsx` or `.gml` that was cut short replaced the good table, and the algorithm succeeded. A slip in one table's path was noticed after the other
outputs had been replaced. GeoJSON of polygons in a CRS without a code held metres that read as degrees, and a `.fgb` of a table had no rows.

**Cause.** QGIS wrote these files itself, in place, and does not report every failed write.

**Fix.** QGIS writes a table into memory. `sinks.py` reads it back, refuses it if rows or the CRS are lost, and copies it to a hidden folder. The program's layers go to such folders too.
`publication.py` then renames them all, with their side files. Shapefiles are in UTF-8.

**Tests.** `tests/regressions/in_qgis/test_qgis_publishing.py`.

**Cost.** A table's file passes through memory. The plug-in, and not the program, now keeps the program's layers from replacing an input. A table that is added to a database or appended to a layer is still written by QGIS alone. In a GeoPackage, its rows are counted afterwards.

**Attacked.** A tester wrote every format that QGIS offers, twice. A second run was refused if QGIS completes the name, as with `classes.json` (L54).
