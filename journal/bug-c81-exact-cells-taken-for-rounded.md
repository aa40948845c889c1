# C81: tiles a round distance apart got another cell size

Found by a tester of [F83](bug-f83-overlapping-tiles-that-drift.md), whose fix caused it.

**How it showed.** STAC items held four overlapping tiles of 30 m cells, one every 20 km. The cells became 29.985 m wide, so every area was off, with no warning. Tiles that overlap by half were refused.

**Cause.** Any regular spacing fits some cell size, and we never asked whether the stated size could be a rounding of that.

**Fix.** The corners' size is taken only if the stated one differs from it in its last digit, or by a part in 100,000. A short size, such as 30, 28.5 or 0.00025, is exact.
A narrow gap between such tiles in an index or in STAC items is real, so each tile moves to its nearest cells, as before [F81](bug-f81-seam-at-a-narrow-gap.md).

**Test.** `test_c81_*` in `tests/regressions/test_tiles_off_the_grid.py`.

**Cost.** A size that was rounded to so few digits is believed. A real gap of a third of a cell becomes either none or a whole cell.

**Attacked** by a tester: some 90 indexes and STAC collections, with rounded sizes, gaps and overlaps, were counted with this and with the program before E81. None was newly refused, and the test fails without the fix.
Two seams that F81 and F83 had closed came back with it: in a world of cells of 0.0833 degrees (A80), and at a gap of 2 m between tiles of 30 m cells (A81).
