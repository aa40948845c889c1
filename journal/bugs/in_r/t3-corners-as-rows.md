# T3: R misread a bbox whose columns are X and Y

Found by a tester of the fixes.

**How it showed.** `apply(xy, 2, range)` gave 7,200 ha for 900.

**Cause.** The matrix was read column by column, whatever its names.

**Fix.** Such a matrix is transposed first.

**Tests.** `test_t3_...` in `tests/regressions/regions/test_cut_regions_and_masks.py`.

**Cost.** None.

**Second reader.** Tried other names for the columns, and none. Those matrices were still misread (T25).
