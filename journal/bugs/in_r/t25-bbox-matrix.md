# T25: R misread a bbox matrix unless its columns were named X and Y

Found by a tester of the fixes in the clients.

**How it showed.** With the columns lon and lat, or unnamed ones, `apply(xy, 2, range)` gave 7,200 ha for 900. This was a hole in the fix of [T3](t3-corners-as-rows.md).

**Cause.** Any other matrix was read column by column.

**Fix.** The names of its axes, or `min` and `max`, decide which number is which. A matrix without them is refused, since both readings often make a rectangle.

**Tests.** `test_t25_...` in `tests/regressions/regions/test_cut_regions_and_masks.py`.

**Cost.** An unnamed matrix whose columns are its corners is refused too, and so is a `window` of two rows. `c(matrix)` gives the former reading.

**Second reader.** Tried corners as rows, `min` and `max` as columns, and an extent. All gave the right rectangle.
