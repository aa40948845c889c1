# T52: a leftover missing_value hid a class once the no-data value was unset

Found by a tester of the clients.

**How it showed.** After `gdal_translate -a_nodata none`, class 0 was left out in silence.

**Cause.** The item was doubted only beside another no-data value.

**Fix.** It is doubted without one too. The map is refused until `--nodata` settles it.

**Tests.** `test_t52_*`.

**Cost.** Such a file is refused even where the item was right.

**Attacked.** A tester copied a netCDF file with only a `missing_value` to a GeoTIFF; it was counted as before.
