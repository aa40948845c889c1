# A80, A81: seams between tiles opened again

Found by a tester of [C81](c81-exact-cells-taken-for-rounded.md), whose fix had undone too much of [F81](f81-seam-at-a-narrow-gap.md).

**How it showed.** STAC items or an index of one class had two patches, with no warning, if their cells were of 0.0833° (A80), or if two tiles of 30 m cells were 2 m apart (A81).

**Cause.** Three digits counted as exact from 0.01 up. No gap was closed between tiles of an exact size, even where that made up no cell.

**Fix.** In degrees, only a size of one or two digits is exact. A narrow gap between exact tiles closes if every tile then keeps its cells.

**Test.** `test_a80_*` and `test_a81_*` in `tests/regressions/mosaics/test_tiles_off_the_grid.py`.

**Cost.** Tiles may move by up to a cell, as in F81.

**Attacked** by a tester: of 130 random indexes and STAC collections, none was refused, and none was wrong that had been right before F81. Both tests fail with that program.
Nine were wrong with both: each had a size of three digits in degrees, and mostly tiles so wide that one drifts by half a cell (M83).

Since [one rule for mosaics](../../mosaics.md), such tiles are refused. The tests are now `test_f81_*` and `test_a81_*`.
