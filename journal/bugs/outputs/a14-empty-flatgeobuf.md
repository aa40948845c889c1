# A14: a `.fgb` without rows had no bytes

Found by an outside reviewer of 0.2.0.

**How it showed.** GDAL could not open it.

**Cause.** Without a spatial index, GDAL 3.6 writes the header only with the first feature. Empty layers were not read back.

**Fix.** An empty layer is made again with the index, and empty layers are opened once like the others.

**Tests.** `test_a14_*` in `tests/regressions`, and `test_a_layer_without_rows_opens_and_has_its_crs` in `tests/cli/test_layer_formats.py`.

**Cost.** None.

**Second reader.** Wrote an empty layer to 24 extensions. `.fgb` and the other common formats opened. GDAL did not give a layer for `.geojsonl` and `.ods`.
