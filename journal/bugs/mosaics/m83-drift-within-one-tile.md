# M83: a rounded size in degrees that drifts by half a cell within one tile

What is left of [F83](f83-overlapping-tiles-that-drift.md), found by a tester.

**How it shows.** Six STAC items of 2,400 columns state 0.00833 for 1/120 of a degree. One patch is counted as six. With 720 columns of 0.00278, 15 cells of 12,960 are lost. There is no warning.

**Cause.** By reading: the true size is worked out from the number of cells between two corners, and that number is then rounded to the wrong one.

**Why it stayed open in 0.3.0.** No fix was tried for this case. The tile's own width would give the number, but tiles that overlap by a column, or have a gap of one, look the same.
Each of the earlier rules for rounded sizes [spoiled sound mosaics](c81-exact-cells-taken-for-rounded.md) at first. A refusal of such items is left to try.

**Settled** by [one rule for mosaics](../../mosaics.md). Such tiles are refused, in a plain VRT too, until they have the exact size.

**Test.** `test_m83_*` in `tests/regressions/mosaics/test_tiles_off_the_grid.py`.
