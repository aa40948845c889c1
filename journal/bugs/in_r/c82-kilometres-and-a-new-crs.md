# C82: in R, a map in kilometres still had tiny areas once it was given another CRS

Found by a tester of [T81](t81-kilometres-in-terra.md).

**How it showed.** After `crs(x) <- "EPSG:32632"`, areas were a million times too small.

**Cause.** Any change of the CRS was taken for the user's own mending of the unit.

**Fix.** The extent is scaled unless it was changed itself, or the new CRS has another unit.

**Test.** `test_t81_` in `tests/regressions/in_r/test_r_objects.py`, with both kinds of mending as controls.

**Cost.** None.

**What cannot be mended.** A map that terra has computed, or that stars has read into memory, names no file. Its own extent and CRS then say that its cells are tiny, as a sound map's might. [The limits](../../../docs/reference/limits.md#maps) say so.

**Attacked** by a tester: a new CRS gave the right area as a code, as a PROJ string, with a window, with a scaled extent, and on a map in metres, also if it was in feet. The test fails without the fix.
