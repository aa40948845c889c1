# F21: a warp by the mode merged class 0 into class 1

Found by a second reader of [E21](e21-values-in-a-warp.md).

**How it showed.** After `gdalwarp -r mode -dstnodata 0` on bytes, class 1 had 600 cells in place of 150.

**Cause and fix.** We had tried only the nearest neighbour, for which GDAL has a short cut. Every other warp of integers is now checked too.

**Tests.** `test_f21_*` in `tests/regressions/reading/test_reading_corners.py`.

**Cost.** The source of such a warp is read twice.

**Second reader.** Tried 120 warps, by type, resampling, cutline, alpha and working type, with both GDALs. Each was right or refused.
