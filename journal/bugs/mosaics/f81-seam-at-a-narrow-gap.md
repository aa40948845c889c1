# F81: tiles with a coarsely rounded cell size got a seam

Found by a tester of [E80](e80-tile-beside-the-grid-of-a-vrt.md), whose fix caused it in a user's VRT.

**How it showed.** `gdalbuildvrt` joined 12 tiles of 10 degrees with cells of 0.008333°. A map of one class had two patches, with no warning.

**Cause.** Such tiles are 0.05 of a cell apart, which was too far to count as touching. Where the two edges rounded apart, a whole column opened.

**Fix.** A gap of less than half a cell always closes. If possible the two edges move together, so that no cell is made up. An index or STAC items are built on the grid that their corners give.

**Test.** `test_f81_*` in `tests/regressions/mosaics/test_tiles_off_the_grid.py`. By hand, random VRTs were compared with nearest neighbours from NumPy, and with the program before E80. That found [I81](i81-slivers-beneath-a-finer-vrt.md).

**Cost.** To close a gap, tiles may move by more than half a cell, though never by a whole one. If the gaps add up to more than that, a VRT repeats a column, as GDAL does, and keeps the area that it states.
An index or STAC items with such gaps that fit no one grid are refused, with the advice to make a VRT.

**Attacked** by a tester: 150 random rows of tiles, which overlap or lie up to half a cell apart, were counted as a VRT and as STAC items. None got a seam or a refusal, and each kept its width to a cell.
Where a narrow gap is closed above a third tile, that tile loses those cells.
