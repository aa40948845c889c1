# K17: a netCDF file without coordinates was read upside down

Found by an outside reviewer of 0.2.0.

**How it showed.** A window of the first 30 rows gave the last 30.

**Cause.** GDAL reverses the rows of such a file, and we left that case to it.

**Fix.** The rows stay as they are stored, unless GDAL wrote the file. That also holds if the coordinates only number the rows and columns.
Beneath a VRT we cannot stop GDAL, so the VRT is refused, with a command that makes a right copy.

**Tests.** `test_a_netcdf_file_without_coordinates_keeps_its_rows` in `tests/cli/test_advice.py`.

**Cost.** Rows, ids and digests of such a file differ from those of 0.2.0.

**Second reader.** Tried classic and netCDF-4 files with three sets of dimensions, with both GDALs. Each kept its rows, and each VRT of one was
refused.
