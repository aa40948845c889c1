# F20: a STAC item that GDAL could not place was a gap

Found by a second reader of [U6](u6-stac-items.md).

**How it showed.** An item without its CRS, shape or transform left out a third of the cells, with status 0.

**Cause and fix.** GDAL skips such an asset, and says so only to those who debug it. That is now an error if other items have a map under the same name.

**Tests.** `test_f20_*` in `tests/regressions/reading/test_reading_corners.py`.

**Cost.** The items are read once more for each kind of asset that is no map.

**Second reader.** Tried 18 other flaws in an item, and pages of items, with both GDALs. Found a next page that is not followed (P20), and a skipped asset behind `vrt://` (P23).
