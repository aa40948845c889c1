# C81: tiles a round distance apart got another cell size

Found by a tester of [F83](f83-overlapping-tiles-that-drift.md), whose fix caused it.

**How it showed.** STAC items held four overlapping tiles of 30 m cells, one every 20 km. The cells became 29.985 m wide, so every area was off, with no warning. Tiles that overlap by half were refused.

**Cause.** Any regular spacing fits some cell size, and we never asked whether the stated size could be a rounding of that.

**Fix.** The corners' size is taken only in degrees, and only if the stated one differs from it in its last digit, or by a part in 100,000. A short size, such as 0.00025, is exact, and so is any in metres or feet.
A narrow gap between such tiles in an index or in STAC items is real, so it closes only if that makes up no cell.

**Test.** `test_c81_*` in `tests/regressions/mosaics/test_tiles_off_the_grid.py`.

**Cost.** Such a size is believed even if it was rounded ([J81](j81-rounded-size-in-metres.md)). Where real gaps add up to a cell, one of them becomes a whole cell.

**What failed.** At first the number of digits decided in metres too. Cells of 30.48 m or 27.83 m then still got another size.
That first fix also opened seams again ([A80, A81](a80-seams-opened-again.md)).

**Attacked** by a tester, after the first fix: of some 90 indexes and STAC collections, with rounded sizes, gaps and overlaps, none was newly refused.
