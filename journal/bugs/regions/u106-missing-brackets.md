# U106: a part of a GeoJSON shape that lacked brackets was dropped

Found by the independent test of public reports.

**How it showed.** A region had 400 cells for 500.

**Cause.** GDAL passes over a part whose coordinates do not fit its type.

**Fix.** Each geometry's coordinates are compared with its type before GDAL's reading is used. The same walk refuses a name that is a number of over 64 bits, which GDAL changed.

**Tests.** `test_u106_*`, and two tests in tests/cli/test_nothing_dropped.py.

**Cost.** Such a file is parsed once more. `--invalid skip` does not go on without the shape.
