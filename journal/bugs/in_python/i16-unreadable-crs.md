# I16: Python ignored a `crs` that GDAL cannot parse

Found by an outside reviewer of 0.2.0.

**How it showed.** With `("EPSG", 2263)`, feet were taken for metres.

**Cause.** A VRT turns such a text into an empty CRS, which was taken for a local one.

**Fix.** The program refuses an empty CRS, from any source. Python passes dictionaries and pairs through pyproj.

**Tests.** `test_a_crs_is_used_or_refused`, and the case of I16.

**Cost.** None.

**Second reader.** Thirteen spellings of a CRS were each used or refused, or got the warning if they were empty.
