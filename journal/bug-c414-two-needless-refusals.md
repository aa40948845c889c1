# C414: The clients refuse two sound maps in memory (open)

**Found by** the independent test of the clients' fixes, which caused both.

**How it shows.** Python refuses an array that was built by hand as a cube from stackstac, once an unrelated cube that overlaps it is in memory.
R refuses `(x == 10) * 1` as a result of `st_mosaic()`, if `x` was read from a VRT with colours.

**Cause.** `_is_cut_from_corners` needs only one shared x and y, and does not compare the cell sizes. R takes an unknown `point` for the sign of a mosaic, and such a VRT has that too.

**Why it is open.** No fix was tried. A narrower rule must still refuse a cube's padded or thinned cut, and a real mosaic: see [C216](bug-c216-steps-that-leave-no-sign.md).

**Test.** `test_c414_` in `tests/regressions/test_gaps_in_the_clients.py`.

**Cost.** None, since nothing changed.
