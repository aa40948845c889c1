# Q1: R, and Python on a cluster, counted a file of regions that was cut short

Found by a tester of the fixes.

**How it showed.** A region had 2,700 ha for 3,600, where `run` refuses the file.

**Cause.** Their libraries leave a shape that cannot be read empty. R warned of it until the fix of I17 hid its warnings.

**Fix.** R refuses the file if GDAL reports an error. So does Python, since [T26](t26-regions-by-any-name.md).

**Tests.** `test_q1_...` in `tests/regressions/clients/test_client_corners.py`.

**Cost.** None.

**Second reader.** R refused twelve cut files. Python on a cluster counted a cut shapefile in a zip or a folder, and cut GeoJSON lines (T1).
