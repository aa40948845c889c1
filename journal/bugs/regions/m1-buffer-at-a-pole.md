# M1: a buffer was displaced if its point lay in a row that a pole cuts short

Found by a tester of the fixes.

**How it showed.** At the South Pole, on a grid of 0.25° whose last row is centred there, it had 3,870 cells for 4,320.

**Cause.** The ruler spreads a row's fractions over what the pole leaves of the row. The point's fraction was of the whole row.

**Fix.** `Ruler::y_of_place` converts the one to the other.

**Tests.** `test_m1_...` in `tests/regressions/metrics/test_far_distances.py`.

**Cost.** None.

**Second reader.** Some 300 random maps in degrees, some with a row centred on the pole, gave the buffers, distances and links of pyproj.
