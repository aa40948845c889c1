# T73: QGIS refused an ASCII grid whose CRS was set in the layer

Found by a tester of the clients.

**How it showed.** The program said that the map "had Float64 when its VRT was built", though the user had no VRT.

**Cause.** The plug-in passes the CRS on in a VRT. Inside QGIS, GDAL reads every ASCII grid as Float64, and the VRT noted that.

**Fix.** That setting is lifted, for one thread, while the VRT is made.

**Test.** `test_t73_` in `tests/regressions/in_qgis/test_qgis_tables.py`.

**Cost.** None.

**Attacked.** A tester set the CRS of layers in eight formats. It held.
