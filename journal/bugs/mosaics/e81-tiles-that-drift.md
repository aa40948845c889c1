# E81: tiles whose rounded cell size drifts over a whole mosaic gained or lost columns

What was left of [Q71](q71-rounded-tile-half-a-cell-off.md).

**How it showed.** An index or STAC items held 120 tiles of one degree, with cells of 0.000277777° or 0.000277779° in place of 1/3600°. Their cells were miscounted, with no warning.

**Cause.** The mosaic took the rounded size for its grid. After some 50,000 columns or more, the tiles' corners are half a cell off that.

**Fix.** Edges that differ only by that rounding move together, so no seam opens. If a tile would then gain or lose a cell, the distances between the tiles' corners give the true cell size, and the mosaic is built on that.
If the tiles fit no one grid even so, the mosaic is refused, like one of different cell sizes.

**Test.** `test_e81_*` in `tests/regressions/mosaics/test_tiles_off_the_grid.py`.

**Cost.** The headers of such a mosaic's tiles are read twice. It is also refused if it states bounds of its own but no resolution.
A VRT, or an index that states its resolution, is resampled to what it states. That keeps the area, and not the number of cells.

**Attacked** by a tester: it held for tiles that drift along the rows, for two rows of them, and with tiles missing, in an index and as STAC items. Tiles that overlap by a column still gained one or lost two (F83).
