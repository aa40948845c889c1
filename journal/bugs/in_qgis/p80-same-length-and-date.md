# P80: QGIS missed a new map on a server that had the old length and date

What was left of [Z71](z71-map-replaced-on-a-server.md), whose developer named it. Version 0.2.0 has it too.

**How it showed.** The layer showed class 1 from its cache, and the census found class 2.

**Cause.** The plug-in trusted the server's headers. Even an ETag would not do, since common servers make it of the length and the date.

**Fix.** A map on a server is compared with its layer before every job. If it has over 268 million cells and its headers raise no doubt, the layer is reloaded and drawn again instead.
So it shows the map that is counted, as it would once QGIS had dropped its cache.

**Test.** `test_p80_` in `tests/regressions/jobs/test_layers_that_changed.py`, which fails without the fix.

**Cost.** Each job fetches such a map once more while QGIS stands still, or empties the layer's cache.

**Not chosen.** Comparing maps of any size. A job on a small part of a continent would hold QGIS up for hours.

**Attacked** by a tester: unchanged GeoTIFF, GeoPackage, Imagine and VRT layers on a server were counted twice each, by comparing and by reloading. None was refused, and each kept its no-data settings.
