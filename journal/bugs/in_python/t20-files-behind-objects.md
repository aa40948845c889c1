# T20, T21, T22: holes in the fixes of U1, U2 and U3

Found by a tester of the clients' fixes.

**How it showed.** R and Python refused a good map with an undeclared -9999 (T20, which those fixes had caused). With `nodata=255`, a mosaic's gaps were class 0 again (T21).
A cut file still counted after `.rename()`, in the mode `r+`, or under a name such as `NETCDF:` or `/vsizip/` (T22).

**Cause.** The question to the program used `*`, which refuses such values. Any `nodata` was taken for an answer about zeros. And only plain paths were asked about, by the array's present name.

**Fix.** The question uses a range with two ends. Only the gaps' own value, or `"none"`, settles them. Any name is asked about, and a netCDF file's length is checked without naming a variable.

**Tests.** `test_t20_*`, `test_t21_*` and `test_t22_*`.

**Cost.** One start of the program for those further names. A file in rasterio's own memory cannot be asked about.

**Second reader.** Compared about 50 datasets and arrays in Python, and ten windows in R, with 0.2.0: undeclared -9999, NaN, gaps, `nodata`, `r+` and `NETCDF:`. No sound map is newly refused, and no area changed.
