# E30: a shapefile could lie far from its map

Found by a tester of the clients.

**How it showed.** With `+towgs84`, `+sweep=x` or the `+lat_0` of `eqc`, the patches lay from 160 m to 1,100 km off, with status 0. And `OUT.SHP` was refused for a false reason.

**Cause.** Esri's dialect of WKT has no words for those, and we only checked that the layer read back had some CRS. GDAL writes the extension in small letters.

**Fix.** Nine places of the map must lie within 5 m under both CRSs, in every format but GeoJSON and KML, which have their own rule. A shapefile that fails gets GDAL's
dialect in its `.prj`. A layer that still fails is refused.

**Tests.** `test_e30_*`.

**Cost.** Two transformations for each such layer. Other shapefiles are as before. We could not try how ArcGIS reads GDAL's dialect.

**Second reader.** Wrote outlines in 34 CRSs and five to eight formats, with both builds. All that is newly refused is GML without an EPSG code, and a shapefile with a rotated pole.
