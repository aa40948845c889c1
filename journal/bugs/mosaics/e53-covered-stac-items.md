# E53: with Debian's GDAL, an older STAC item did not show through the no-data of a newer one

Found as we mended [E41](e41-stac-item-without-a-map.md).

**How it showed.** Those cells were left out, where the wheel counted them.

**Cause.** GDAL 3.6 drops every item that newer ones cover, and has no option against that.

**Fix.** If the tiles have a no-data value, GDAL lists them from a copy of the items in which none covers another.

**Tests.** `test_e53_*`.

**Cost.** Such a collection is opened twice, and its covered tiles are read. So one of another type or cell size is now refused.

**Second reader.** Forty random stacks of items were counted rightly. Items of two cell sizes were not ([U52](u52-stac-items-of-two-cell-sizes.md)).
