# U12: with fiona, Python sent part of a file of regions to a cluster

Found by a tester of the clients. It was a hole in the fix of [Q1](q1-cut-regions.md).

**How it showed.** With a `.dbf`, `.fgb` or `.gml` that was cut short, a region had 2,700 ha for 3,600.

**Cause.** fiona only logs GDAL's error, and ends the layer there.

**Fix.** An error that fiona logs while the regions are read refuses the file, even if the caller has silenced that log.

**Tests.** `test_u12_*`.

**Cost.** None.

**Second reader.** Tried cut `.shp`, `.dbf`, `.shx`, `.fgb`, `.gml`, `.kml`, GeoPackage and MapInfo files, and shapefiles in folders and archives. With fiona, all were refused.
