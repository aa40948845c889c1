# U101: netCDF in the form of ESA CCI was read as all no-data

Found by the independent test of public reports.

**How it showed.** Signed bytes with `_Unsigned`, `valid_min` 1 and `valid_max` 220 gave no class, and status 0.

**Cause.** If a variable has a valid range, GDAL ignores `_Unsigned`, and compares each cell with 220 as a signed byte.

**Fix.** GDAL reads the values as stored, and `BandReader` applies the sign and then the range, also a lone `valid_min` or `valid_max`. Where GDAL reads for itself, as beneath a warp, such a file is refused. So is any map without a cell with data.

**Tests.** `test_u101_*`, and tests/cli/test_stored_values.py, with two versions of GDAL.

**Cost.** An empty map needs `--fill none`. Outside netCDF's classic model GDAL cannot read such bytes at all. That was called damage, and the refusal now names the cause.
