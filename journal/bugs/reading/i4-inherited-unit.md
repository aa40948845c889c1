# I4: our own advice made a map's areas a million times too large

Found by an outside reviewer of 0.2.0.

**How it showed.** After the advised `gdalwarp`, a netCDF file in kilometres had 1,089,360,113,160 ha for 1,089,360. A GeoTIFF that really was in
kilometres had 1 ha as a tile, and 1,000,000 alone.

**Cause.** GDAL copies `x#units=km` into every file that it makes. We believed it unless the map then lay off the Earth, and tiles never looked at it.

**Fix.** An inherited unit that is not the CRS's is refused, with a command for each reading (`raster/crs/stated_unit.cpp`). So is such a tile, and such a member
of a VRT that has dropped the unit, as `gdalbuildvrt` does. The advice to reproject a file in kilometres now first gives it corners in its CRS's unit.

**What failed.** With only the corners, that advice broke when the wheel's GDAL and the user's gave the CRS different units. It now states the CRS too.

**Tests.** `test_reprojecting_a_map_in_kilometres` and `test_settling_a_unit_that_is_not_that_of_the_crs` in `tests/cli/test_advice.py`.

**Cost.** A copy whose unit happened to be read rightly, such as one reprojected from metres to feet, now needs that one command.

**Second reader.** Copied, mosaicked and warped a netCDF file in kilometres in nine ways, with both GDALs. Six were refused. In three, GDAL itself had
taken kilometres for metres, and they were read as written, as in 0.2.0.
