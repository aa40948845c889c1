# U6: only the first 1,000 items of a STAC collection were counted

Found by a tester of the wheel.

**How it showed.** 1,100 tiles gave 9,000 ha in place of 9,900, with no warning.

**Cause.** GDAL's driver stops there, and only warns. It also skips an item without a projection, which it tells only to those who debug it.

**Fix.** We ask for all items. An item that is skipped is an error.

**Tests.** `test_u6_*` in `tests/regressions/mosaics/test_other_mosaics.py`.

**Cost.** None.

**Second reader.** An item that lacks its CRS, its shape or its transform was still a silent gap (F20).
Another got past the fix with `vrt://items.json`, and past that of U5 with a `DERIVED_SUBDATASET` of a mosaic. Both are now refused.

**Mended since.** `vrt://items.json` is now counted whole. See also [P20](p20-next-page-of-items.md) and [P23](p21-resampling-of-an-index.md).
