# H315: an earlier year hides that a class was renumbered

Found by the independent test of the control nodes' fixes.

**How it showed.** 12 is Crop in map a and Bog in b, and 48 is Bog in c. `run a b c --reclass 48=nodata` leaves the bog out of c and counts it in b, with only a warning that a and b lack 48. `b c` and `b c a` are refused.

**Cause.** `SeriesOfCodes::add` keeps only the first name of each code. That was enough while every conflict was refused. Now b's conflict with a is let pass, and b's name for 12 is forgotten.

**Fix.** Each map is compared with every distinct legend before it.

**Test.** `test_h315_` in `tests/regressions/classes/test_codes_of_three_years.py`.

**Cost.** One comparison for each map and distinct legend. That was not timed.
