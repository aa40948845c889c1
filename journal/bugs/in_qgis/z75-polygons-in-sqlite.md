# Z75: QGIS refused polygons in a plain `.sqlite`

Noticed while mending T74. Version 0.2.0 wrote them without their CRS.

**How it showed.** `plots.sqlite` "would lose the polygons' CRS".

**Cause.** QGIS 3.22 drops the CRS in that format.

**Fix.** The plug-in copies the table into the new file itself, as it does for `ogr:plots.sqlite`.

**Test.** `test_z75_` in `tests/regressions/in_qgis/test_qgis_databases.py`.

**Cost.** None.

**Left as it is.** Polygons in UTM feet without a code are still refused for a GeoPackage and for SQLite, with the advice to reproject them. A shapefile takes them.
Version 0.2.0 gave them the CRS in metres, or none, and an area of 0.

**Attacked.** It held for dates, booleans, long numbers and odd file names. A column `geometry` or a file named `sqlite_*` is refused, as it was before.
