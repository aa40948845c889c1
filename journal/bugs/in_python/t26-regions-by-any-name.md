# T26: Python on a cluster counted a cut shapefile that was named zip:// or /vsizip/

Found by a tester of the fixes in the clients.

**How it showed.** A region had 2,700 ha for 3,600. This was a hole in the fix of [T1](t1-cut-regions-in-archives.md). The checks of JSON in Python and R had the same hole,
so a sequence in an archive or on a server could lose all but its first feature.

**Cause.** The checks opened the file themselves, and so knew only plain paths. pyogrio tells nobody of GDAL's error.

**Fix.** Python asks the GDAL that geopandas uses (`engines.py`), both for its errors and for a file's bytes. That replaces the check of a shapefile's length.
R cannot reach its GDAL so, and itself opens `/vsizip/`, `/vsigzip/` and HTTP. Under any other of GDAL's names, such as `/vsis3/`, R refuses GeoJSON that seems to have one feature.
There it could not see a repeated key, until the fix of [T40](../in_r/t40-key-twice-in-r.md) replaced all that.

**Tests.** `test_t26_...` in `tests/regressions/regions/test_region_files_by_any_name.py`, with pyogrio and with fiona.

**Cost.** A file of JSON on a server is fetched twice. Python calls five of GDAL's functions through `ctypes`.

**Second reader.** Read some 40 sound files of regions, in 15 formats, in archives and on a server, with both engines. All that 0.2.0 read is still read, with the same names.
