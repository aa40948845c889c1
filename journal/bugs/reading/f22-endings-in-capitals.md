# F22: a tile's `.AUX.XML` was passed over

Found by a second reader of [U16](u16-side-files-in-another-case.md).

**How it showed.** `tiles/LAND.TIF` had its no-data value alone, and not as one of the tiles.

**Cause and fix.** Only the tile's part of the name was spelt as GDAL asks for it. The ending now is too.

**Tests.** `test_f22_*` in `tests/regressions/reading/test_reading_corners.py`.

**Cost.** None.

**Second reader.** Six more spellings of a tile and its side file gave the same census alone and in a folder.
