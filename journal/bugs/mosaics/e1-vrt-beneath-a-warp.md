# E1: the gaps of a remote VRT named .tif still became class 0 beneath a warp

Found by a tester of the fixes.

**How it showed.** It gave 30,000 such cells. This was a hole in the fix of K16.

**Cause.** A source is checked at the next read of its file. But GDAL opens a warp's source with the warp, and never reads a VRT's file again.

**Fix.** A warp's source has its header checked at once, and so has the name of any member that only GDAL will read.

**Tests.** `test_e1_...` in `tests/regressions/sources/test_source_corners.py`.

**Cost.** That source is opened once more.

**Second reader.** Looked only for false refusals: warps of eleven kinds of sound source counted as many cells as in 0.2.0.
