# Y54, B72: a tile beside the grid of its index gained cells

Found by testers of [E60](e60-tile-index-of-two-cell-sizes.md) and [U52](u52-stac-items-of-two-cell-sizes.md).

**How it showed.** An index of two tiles of 30 m, of which one was shifted by 10 m, gave 21,627 ha for 21,600, with no warning. STAC items did the same with either GDAL.
Items of 30 m and 30.1 m were measured with their mean size, and a tile of one cell of 40 m became four of 30 m.

**Cause.** In a VRT, GDAL fills every cell that a member touches. Sizes were compared only to half a cell over a whole tile.

**Fix.** In the VRT that stands for the mosaic, each edge of a tile moves to the nearest whole cell, so each of its cells counts once. That is resampling by nearest neighbour.
Cells that differ by over a part in 100,000 are refused, unless the index states its resolution.

**Tests.** `test_y54_*` and `test_b72_*`. The first no longer accepts a refusal.

**Cost.** Tiles whose cells differ that slightly must be joined by hand. Tiles that overlap by half a cell share a column.

**Attacked.** A tester found seams between tiles that touch ([F74](f74-seams-between-tiles.md)).

**Mended later.** A VRT that the user made, and a tile that an index stretches, still gained such a row or column ([E80](e80-tile-beside-the-grid-of-a-vrt.md)).

**Attacked.** A tester tried shifts of a third and a half of a cell, and rounded sizes. It held, but tiles of 30.1 m in an index that states 30 m got seams of no-data (F74).

Since [one rule for mosaics](../../mosaics.md), such tiles are refused. The tests are now `test_e80_*` in `tests/regressions/mosaics/test_tiles_off_the_grid.py`.
