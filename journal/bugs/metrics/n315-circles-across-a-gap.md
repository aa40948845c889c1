# N315: a focal circle stops at the side of a map that is a little short of 360 degrees

Found by the independent test of the fixes to sizes and codes.

**How it showed.** On a map from 180° W to 179° E, `focal --metric ta --radius 500km` at 178.5° E, 65.5° N lacked all the cells beyond 180 degrees. The buffer round that cell has them, and PROJ's geodesics agree with the buffer.

**Cause.** A moving window goes round the Earth only if the map wraps, and `CircleRows` looks at most half a turn along a row. A buffer also reaches across a gap.

**Fix.** Such a job is refused, with the advice to pad or cut the map. Reading across the gap would serve only maps whose turn is a whole number of columns.

**Test.** `test_n315_*` in `tests/regressions/metrics/test_circles_across_a_gap.py`.

**Cost.** None in time, since it is one comparison. Such a job is no longer answered.
