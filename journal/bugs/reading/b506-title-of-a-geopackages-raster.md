# B506: the name of a GeoPackage's only raster was refused if it had a title

Found by the independent test of the fixes.

**How it showed.** `--regions z.gpkg --region-layer zones` was refused if the table `zones` had another title. 7bab56d9 counts it.

**Cause.** The fix of I502 compared the layer with GDAL's `IDENTIFIER`, which is the table's name only if there is no title.

**Fix.** Any other name is accepted if GDAL opens a raster table of that name.

**Test.** `test_b506_` in `tests/cli/test_layer_of_zones.py`.

**Cost.** The file is opened once more in that case.
