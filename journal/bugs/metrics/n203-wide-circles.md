# N203: a wide circle in degrees lacked cells at its east and west

Found by the independent test of the core's numbers.

**How it showed.** A focal circle of 1,000 km at 75° N had 1.1% less ground than the buffer round the same cell. An edge depth did likewise, and `verify` agreed with both.

**Cause.** `GroundCircle` had a formula of its own, which measured along the parallels. That is the long way round.

**Fix.** It asks `Ruler`, as buffers do. So `ruler` and `geodesic` moved from `src/metrics` to `src/grid`.
`CircleRows` walks along the circle's rim with the chord through the Earth, and asks for the geodesic only where the chord is nearly the radius.

**Tests.** `tests/cli/test_wide_windows.py` compares each cell with PROJ's geodesics. See also `test_n203_` in `tests/regressions`.

**Cost.** On 64 million cells in degrees, a depth of 600 m took 0.60 to 0.64 core-seconds, against 0.49 to 0.56. A depth of 100 m and a focal circle cost the same as before.
A circle that holds a pole now spans all longitudes, so it can pass the limit on cells, and is then refused.
