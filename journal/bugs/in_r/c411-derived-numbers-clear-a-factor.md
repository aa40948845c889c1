# C411: Numbers that were derived from a stars factor let its positions pass for classes

**Found by** the independent test of the fix of [C323](c323-renamed-factors.md), which caused it.

**How it showed.** After `forest <- (land == 10) * 1` and `land <- st_flip(land, 1)`, R gave the classes 1, 641 and 1301 for 10, 20 and 30, with no warning.

**Cause.** R took any doubles of the same name and cell size for the map's origin, and concluded that it had been no factor. But each derived map keeps that name.

**Fix.** Integers from 1 that come from a file are always asked about. Another variable can give cause, and never clears them.

**Test.** `test_c411_` in `tests/regressions/in_r/test_steps_in_stars.py`.

**Cost.** Sound integers from 1 that were computed from a file's numbers are refused until they are confirmed with `x * 1`. Not timed; the check does no further work.
