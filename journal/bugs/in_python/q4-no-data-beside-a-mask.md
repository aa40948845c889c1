# Q4: a masked DataArray counted no-data as a class if its file had a mask band too

Found by a tester of the fixes.

**How it showed.** The path gave three classes, and the array four.

**Cause.** For GDAL a mask band replaces the no-data value.

**Fix.** Python then hides the cells of that value too.

**Tests.** `test_q4_...` in `tests/regressions/clients/test_client_corners.py`.

**Cost.** None.

**Second reader.** Arrays of bytes and floats that rioxarray or xarray had masked gave the classes of the path.
