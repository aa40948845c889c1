# E10: some formats changed a region's name

Found by a tester of the fixes.

**How it showed.** In `.gmt`, `a "b"` became `a b`. In `.x10`, Łódź became `?ód?`. The status was 0.

**Cause.** We read each layer back, but compared only its rows, its geometry and its CRS.

**Fix.** Each field now has a sum of what was written, which must come back (`raster/vector/field_tallies.h`). That holds for numbers too. Otherwise the layer is
refused, with the column's name and the advice to write a GeoPackage.

**Tests.** `test_e10_*` in `tests/regressions/sources/test_source_corners.py`.

**Cost.** A layer is read through once more, unless it is a GeoPackage, FlatGeobuf or GeoJSON.

**Second reader.** Looked for false refusals. Six kinds of table in sixteen formats ended as in 0.2.0, and the name `007` came back from six.
