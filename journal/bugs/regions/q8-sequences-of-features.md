# Q8: names like dates were rewritten in GeoJSON lines

Found by a tester of the fix of [I17](../outputs/i17-names-like-dates.md).

**How it showed.** In a `.geojsonl`, the regions `12-03-01` and `12-3-1` became one. We then found that a sequence lost all but its first feature
if it began with a byte order mark, or had no breaks between its features.

**Cause.** GDAL's driver for sequences heeds neither the option nor the setting that stops the guessing of dates. Its driver for collections took the other two files for one feature.

**Fix.** The program (`raster/vector/region_file.h`), Python and R join a sequence into a collection before GDAL reads it. TopoJSON has the same fault, and at first we knew no way round it,
so there names that GDAL took for dates were refused.

**Tests.** `test_q8_*`. Those in `tests/regressions/requests/test_json_inputs.py` go through each client.

**Cost.** A sequence is held in memory twice while it is read. For R in an archive that only GDAL can open, names that are true dates are refused too.

**What failed.** `OGR_GEOJSON_DATE_AS_STRING` alone.

**Second reader.** Tried 23 odd files in each client. Names were kept or refused. But the program counted only the first of lines that end in commas, and Python on a cluster dropped records that are no features (T24).

**Mended since.** Names in TopoJSON are no longer refused. GDAL leaves a field as text if one value is no date, so it reads a copy with such a value in a member that is no feature.
The test is `test_q8_names_that_gdal_would_rewrite_in_topojson_are_kept`.
