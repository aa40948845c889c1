# F83: tiles that overlap and drift gained or lost columns

Found by a tester of [E81](e81-tiles-that-drift.md).

**How it showed.** STAC items held 120 tiles of 3,601 columns of 0.000277777°, which overlap by one. They gave 864,004 cells for 864,002, with no warning.

**Cause.** Drift was seen only between tiles that touch.

**Fix.** If all corners lie on a grid whose cells differ only as by rounding, and that adds up to half a cell, the mosaic is built on that grid.

**Test.** `test_f83_*` in `tests/regressions/mosaics/test_tiles_off_the_grid.py`.

**Cost.** That of E81, for these mosaics too.

**Attacked** by a tester: tiles with cells of exactly 30 m, whose corners were 20 km apart, were given cells of 29.985 m. Others, which overlap by half, were refused (C81).
