# U5: the gaps of a tile index or of STAC items were counted as class 0

Found by a tester of the wheel.

**How it showed.** With the wheel's GDAL, two tiles in a `.gti.gpkg` or a STAC collection had 33.75 ha, and their VRT 18. If their no-data values differed, a class was lost.

**Cause.** Our checks of mosaics knew only the driver VRT.

**Fix.** Such a mosaic becomes a VRT in memory as it is opened (`raster/vrt/other_mosaics.h`), so all those checks hold, and its remote tiles are checked too.

**Tests.** `test_u5_*` in `tests/regressions/mosaics/test_other_mosaics.py`.

**Cost.** One whose tiles differ in CRS or type is refused, and the message says how to go on. Every tile is opened first.

**Second reader.** Tried masks, mixed types, and an index's own no-data value and cell size. Found that its resampling was dropped (P21).

**Mended since.** [E36](../reading/e35-refused-without-need.md) and [P21](p21-resampling-of-an-index.md).
