# A5: GeoJSON held metres, but read as degrees

Found by an outside reviewer of 0.2.0.

**How it showed.** Patches of NLCD had no `crs` member, so every reader put them off the Earth.

**Cause.** GDAL's driver drops a CRS that has no code. GML, JML and SQL did the same, and then had no CRS.

**Fix.** An empty trial layer shows whether GeoJSON can name the CRS. If not, the layer is written in WGS 84, with a vertex every 16 cells so that
long edges stay in place. Other formats are read back, and refused if they have lost the CRS or the geometry.

**Tests.** `test_a5_*` in `tests/regressions`, and `tests/cli/test_layer_formats.py`.

**Cost.** Such a file has more vertices. `.gml`, `.jml` and `.sql` are refused for such maps. A map with no CRS at all still gives its own
coordinates.

**Second reader.** Wrote 38 extensions in four CRSs, and the common ones in 14 more. Outlines in degrees were misplaced round a pole, and invalid
across the antimeridian (F7).

**Mended since.** F7: in longitude and latitude, the drivers put outlines round a pole in the wrong place, and made invalid ones across the
antimeridian, in KML too. `raster/vector/outlines_in_degrees.cpp` now looks at each outline first, and such a job is refused with the advice of `.gpkg`. That
costs a second transformation of each outline. The tests are in `tests/regressions/regions/test_outlines_in_degrees.py`.

**Second reader.** Wrote ten maps, most at a pole or the antimeridian, as GeoJSON and KML (F7). No outline was invalid. In KML a link went round the Earth (E6).
