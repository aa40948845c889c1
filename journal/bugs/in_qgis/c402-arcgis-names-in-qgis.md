# C402: A layer whose CRS was set in QGIS lost the names in its `.vat.dbf`

**Found by** the independent test of the page and QGIS.

**How it showed.** A class that the table names "No data" was counted as 25% of the landscape. Without the new CRS, the map is refused.

**Cause.** The plugin hands over a VRT in a temporary folder. GDAL does not carry that table, and the program looks for it beside the VRT.

**Fix.** The table and its `.vat.cpg` are copied beside every VRT that the plugin makes.

**Test.** `test_c402_` in `tests/regressions/in_qgis/test_layers_in_qgis.py`.

**Cost.** Two small files are copied. Not timed.
