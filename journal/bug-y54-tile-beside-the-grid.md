# Y54: a tile beside the grid of its index gains cells (open)

Found by a tester of [E60](bug-e60-tile-index-of-two-cell-sizes.md).

**How it shows.** With the wheel's GDAL, an index of two tiles of 30 m, of which one is shifted by 10 m or 15 m, has 300 cells too many: 21,627 ha for 21,600, with no warning.
A tile of one cell of 40 m becomes four cells of 30 m. A folder of the shifted tiles is refused, and a VRT of them gives 21,600 ha with Debian's GDAL.

**Cause.** `resamples_a_tile` compares only sizes, to half a cell, and not where a tile begins. It seems that GDAL then fills every cell that the tile touches; that was not traced.

**Why it is open.** It was found too late to try a fix.

**Test.** `test_y54_` in `tests/regressions/test_tiles_and_advice.py`.
