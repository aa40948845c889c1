# K10: a missing Zarr chunk became class 0

Found by an outside reviewer of 0.2.0.

**How it showed.** With `fill_value: null`, a chunk that was not copied gave 65,536 cells of class 0.

**Cause.** GDAL reads such a chunk as zeros.

**Fix.** `raster/read_checks.cpp` sees GDAL look for the chunk, and refuses the map, unless `--nodata 0` or `--nodata none` says what zeros mean.

**Tests.** `test_a_zarr_chunk_is_missing_and_there_is_no_fill_value` in `tests/cli/test_damaged_sources.py`.

**Cost.** GDAL itself leaves out a chunk that is all zeros, and nothing tells that from a loss. Such an array now needs `--nodata none`.

**Second reader.** Removed a chunk of an array that was read by three kinds of name, beneath a mosaic, and in a zip and a tar file. Each was refused,
with both GDALs.
