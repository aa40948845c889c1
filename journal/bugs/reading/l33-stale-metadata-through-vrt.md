# L33: through vrt://, stale metadata outranked a GeoTIFF's own CRS

Found by a tester of the fix of [E32](e32-arcgis-metadata.md).

**How it showed.** With the wheel, `vrt://map.tif` had 1,003 ha for 10,800, with no warning. So had `DERIVED_SUBDATASET:` and a tile index.

**Cause.** `GEOREF_SOURCES` was an option of our own opening, and here GDAL opens the file by itself.

**Fix.** `GDAL_GEOREF_SOURCES` is set for the whole process. Alone, that would cost a file without a CRS the one in its metadata, so we read that under those names too.
Tiles without a CRS take that of their index or their STAC items, where they were refused.

**Tests.** `test_l33_*`. One shows that JPEG 2000, whose driver heeds the same setting, keeps its place.

**Cost.** None.

**Attacked.** A tester read JPEG 2000 with its own place and with a world file, under both versions of GDAL; that held.
