# C321, C322: A warp hid an array's origin

**Found by** the independent test of the fix of [C210](c210-a-later-mask.md).

**How it showed.** `land.where(land == 41, 21).rio.reproject(3035)` gave 100 ha for 60, although `land` was in memory. So did a pad (C321). And that fix refused a rightly masked comparison after a warp or `coarsen` (C322).

**Cause.** These steps replace the mark by which an origin is known, and leave its grid. Other maps were compared only on the same grid.

**Fix.** For an array without an origin, the files of opened arrays are warped to its grid. It is asked about if it has just one value in a file's gaps, on 20 cells or more.
A comparison is no longer suspect by itself once it keeps the gaps of some map there.

**Test.** `tests/regressions/reading/test_losses_before_a_warp.py` and `test_masked_comparisons.py`.

**Cost.** Up to four layers of other files are warped. An origin beyond those four is missed.
