# L33: through vrt://, stale metadata still outranks a GeoTIFF's own CRS (open)

Found by a tester of the fix of [E32](bug-e32-arcgis-metadata.md).

**How it showed.** With the wheel, `vrt://map.tif` had 1,003 ha for 10,800, with no warning.

**Cause.** `GEOREF_SOURCES` is an option of our own opening, and here GDAL opens the file by itself.

**Fix.** None was tried, for lack of time. Set `GDAL_GEOREF_SOURCES` for the whole process.

**Tests.** `test_l33_*`, which are expected to fail.
