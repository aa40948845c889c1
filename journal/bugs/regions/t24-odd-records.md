# T24: an odd record made a file of GeoJSON lose features

Found by a tester of the fixes in the clients.

**How it showed.** `run` counted only the first of three lines that end in commas. Python on a cluster dropped a record that has no type. These were holes in the fix of [Q8](q8-sequences-of-features.md).
We then found that a FeatureCollection lost such a member too, also in the program, and that Python stopped early in a GeoPackage whose stored count is too low.

**Cause.** GDAL ignores what follows a lone Feature, and counts only members of the type `Feature`. geopandas reads no more features than GDAL has counted.

**Fix.** The program refuses anything between the records of a sequence, and a file from which GDAL gives fewer features than it has members. Python and R refuse a member that is no Feature.
Python reads with a filter that is always true, so that GDAL has to count. R takes a sequence of bare shapes again.

**Tests.** `test_t24_...` in `tests/regressions/regions/test_region_files_by_any_name.py`.

**Cost.** GDAL goes through a file twice for Python. Python on a cluster, and R, refuse a member without a type, which the program counts if its GDAL reads it.

**What failed.** The filter alone, since GDAL may pass over the member even then.

**Second reader.** Gave the program foreign members, braces in names, repeated ids, a byte order mark, a missing shape and two collections in one file. No feature was lost in silence.
