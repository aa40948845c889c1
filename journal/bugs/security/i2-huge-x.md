# I2: a huge x in Web Mercator hung `run` and a control node's thread

Found by an outside reviewer of 0.2.0.

**How it showed.** A vertex or a map's corner with x = 3.4e38 in EPSG:3857: the program never ended, and a node's thread spun for good.

**Cause.** GDAL's short cut for Web Mercator brings a longitude into range by taking off one turn at a time.

**Fix.** Every transformation goes through `transform_with` in `raster/crs/crs_pair.cpp`, which gives no place to a coordinate beyond 1e11 without asking GDAL.
A map whose corner is beyond 1e15 is refused.

**Tests.** `test_a_vertex_far_beyond_the_earth_hangs_nothing` and `test_a_map_or_a_tile_whose_corner_is_no_place_is_refused`, in `tests/cli/test_untrusted_crs.py`.

**Cost.** None for real coordinates: the limit is 100,000 km even in millimetres.

**Second reader.** Ran jobs with polygons on maps in Web Mercator and UTM whose corners or cells lie on both sides of the limits, and with a unit of 1e300 m. None
hung.
