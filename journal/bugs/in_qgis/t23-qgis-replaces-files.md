# T23: QGIS's tables still destroyed inputs

Found by a tester of the clients' fixes.

**How it showed.** `land.shp` took the `.prj` of `land.asc`. A table could replace the legend, a map behind a VRT of a VRT, or the job's own patches.

**Cause.** The fix of U10 compared one name with one level of the layers' files.

**Fix.** `destinations.py` compares every file of each output with those of the other outputs, and with every file behind the inputs and the legend.

**Tests.** `test_t23_*`.

**Cost.** If a table's file exists, each local member of a VRT is opened first.
