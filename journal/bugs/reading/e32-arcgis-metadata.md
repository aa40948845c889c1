# E32: the CRS in ArcGIS's metadata counted in only one build

Found as we mended U16.

**How it showed.** A GeoTIFF in feet, whose CRS was only in `map.xml`, had areas 10.8 times as large on a cluster or with Debian's GDAL as with the wheel's `run`. The warning said that it had no CRS.
The new test showed worse: with the wheel, a stale `map.xml` outranked the GeoTIFF's own CRS, with no warning.

**Cause.** Only newer versions of GDAL read that file, and none reads `map.tif.xml`. Workers are shown neither.

**Fix.** GDAL is told to leave it alone. If a GeoTIFF has no CRS, we take the EPSG or Esri code from either file (`raster/crs/arcgis_metadata.h`).

**Tests.** `test_e32_*` and `test_e31_e32_*`.

**Cost.** Two more requests for a GeoTIFF without a CRS, and a sandbox may ask for those two names. The tiles of a folder were placed without it, which was [E54](e54-metadata-of-tiles.md).

**Second reader.** Tried both builds with archives, URLs, GDAL's prefixes, degrees and real headers. That found L30, L32 and L33.
