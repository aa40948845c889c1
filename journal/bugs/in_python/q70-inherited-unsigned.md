# Q70: Python heeded an `_Unsigned` that a GeoTIFF had only inherited

Found by a tester of [T76](t76-unsigned-array.md), whose fix caused it.

**How it showed.** A GeoTIFF of Int16, warped from ESA CCI and opened with rioxarray, had its no-data of -9999 counted as the class 55537. On an undecoded netCDF array, `nodata=-1` matched nothing.

**Cause.** GDAL copies the attribute along, though it has already heeded it. And the user's no-data value kept its sign.

**Fix.** The attribute is ignored on an array from rioxarray. A no-data value that the change of sign would miss is refused, and the message gives the value to pass.

**Tests.** `test_q70_*` in `tests/regressions/reading/test_signs_and_nulls.py`.

**Cost.** That refusal.

**Attacked.** The finder's tests pass. Unsigned bytes and shorts in three kinds of netCDF gave the same classes by path, rioxarray and xarray, except that GDAL could not read such bytes in full netCDF-4, and said so.
