# Q57: a `--bbox` across 180° loses one side of a map with a rotated pole (open)

Found by a tester of [R52](bug-r52-rotated-pole-did-not-wrap.md). It is what the fix of [L52](bug-l52-bbox-across-180.md) left.

**How it shows.** On such a map from -180° to 179°, a box from 170° to 190° counts 27 cells of 57, with no warning of that. In ordinary degrees it is refused, and so it is if the map wraps.

**Cause.** `window_of` asks `turn_cols_of`, which knows no turn for a map whose cells cannot be measured, unless it wraps.

**Why it is open.** It was found too late to try a fix.

**Test.** `test_q57_` in `tests/regressions/test_cylindrical_maps.py`.
