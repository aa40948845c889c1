# C205: A masked netCDF variable in feet was measured in metres

**Found by** the independent test of the clients' fixes.

**How it showed.** 30 ha for 2.8.

**Cause.** `where` drops the name of the file, from which the CRS was read.

**Fix.** An attribute `grid_mapping` that names nothing shows a lost CRS, and `crs=` is asked for.

**Test.** `tests/cli/test_computed_arrays.py`.

**Cost.** A new refusal. Opening with `decode_coords="all"` avoids it.
