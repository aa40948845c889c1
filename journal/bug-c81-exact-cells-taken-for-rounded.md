# C81: tiles a round distance apart got another cell size

Found by a tester of [F83](bug-f83-overlapping-tiles-that-drift.md), whose fix caused it.

**How it showed.** STAC items held four overlapping tiles of 30 m cells, one every 20 km. The cells became 29.985 m wide, so every area was off, with no warning. Tiles that overlap by half were refused.

**Cause.** Any regular spacing fits some cell size, and we never asked whether the stated size could be a rounding of that.

**Fix.** The corners' size is taken only if the stated one differs from it in its last digit, or by a part in 100,000. A short size, such as 30, 28.5 or 0.00025, is exact.
A narrow gap between such tiles in an index or in STAC items is real, so each tile moves to its nearest cells, as before [F81](bug-f81-seam-at-a-narrow-gap.md).

**Test.** `test_c81_*` in `tests/regressions/test_tiles_off_the_grid.py`.

**Cost.** A size that was rounded to so few digits is believed. A real gap of a third of a cell becomes either none or a whole cell.
