# T51: in QGIS, a table in a GeoPackage replaced the job's polygons, or another output

Found by a tester of [T23](t23-qgis-replaces-files.md).

**How it showed.** With "Save to GeoPackage", an output could take the name of the input's layer, or share a table or a file with another output. The algorithm succeeded.

**Cause.** A destination that names a table was taken to replace nothing.

**Fix.** `destinations.py` compares each such table with the input's layer, the other tables, and the outputs that take whole files.

**Tests.** `test_t51_*`. All three cases fail with the plug-in from before the fix.

**Cost.** None.

**Attacked.** A tester tried a name in capitals and two tables of one file; both held. A `spatialite:` destination still replaced the polygons (L55).
