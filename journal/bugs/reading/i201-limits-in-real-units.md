# I201, I209, I211: valid ranges in real units, or with the wrong sign

Found by the independent test of the fill rule.

**How it showed.** On packed NDVI, `valid_max = 1.f` hid every cell above a stored 1. A signed `valid_max` emptied unsigned bytes. The advised copy of a scaled file lost cells likewise.

**Cause.** A limit was taken for real only if it had a fraction. The fix of U101 had begun to apply lone limits.

**Fix.** Limits of a float type on packed whole numbers are real, unless both fit the cells' type only as stored values. A negative upper limit of unsigned cells is wrapped. The advised commands turn GDAL's range off for such a file, and a warp of it is refused.

**Tests.** `test_i201_*`, `test_i209_*`, `test_i211_*`.

**Cost.** In such a copy, invalid cells that are not the `_FillValue` count as values.
