# C414: The clients refuse two sound maps in memory

[One rule for objects](../../objects.md) has since closed what this page calls open, and replaced the search for origins.

**Found by** the independent test of the clients' fixes, which caused both.

**How it shows.** Python refuses an array that was built by hand as a cube from stackstac, once an unrelated cube that overlaps it is in memory.
R refuses `(x == 10) * 1` as a result of `st_mosaic()`, if `x` was read from a VRT with colours.

**Cause.** `_is_cut_from_corners` needs only one shared x and y, and does not compare the cell sizes. R takes an unknown `point` for the sign of a mosaic, and such a VRT has that too.

**Fix.** R takes a map of 0 and 1 for a comparison if a factor in memory has its very dimensions and gaps.
Python's fix was undone. It took an array for unrelated if it had another cell size and several values off the cube's coordinates. The independent test of that fix resampled a cube, which was then counted half a cell off (B505).

**Why the rest is open.** An array that lies wholly on a cube's coordinates has the coordinates of a thinned cut, and one with the cube's cell size those of a padded cut. Their values cannot tell, since a cut may have been computed on.

**Test.** `test_c414_` in `tests/regressions/clients/test_gaps_in_the_clients.py`. The case `coloured.vrt` shows the mended part.

**Cost.** None is known.
