# Q57: a `--bbox` across 180° loses one side of a map with a rotated pole

Found by a tester of [R52](r52-rotated-pole-did-not-wrap.md). It is what the fix of [L52](l52-bbox-across-180.md) left.

**How it showed.** On such a map from -180° to 179°, a box from 170° to 190° counted 27 cells of 57, with no warning of that. A map with rows beyond a pole did the same.

**Cause.** `window_of` asked `turn_cols_of`, which knows no turn for a map whose cells cannot be measured, unless it wraps.

**Fix.** It then reads the turn from the unit in the text of the CRS, so imports need no new field. The box is refused, as in ordinary degrees.
A map that cannot be measured, is wider than the Earth and has no pole of its own is left alone: it is more likely in metres.

**Tests.** `test_q57_*` in `tests/regressions/regions/test_cylindrical_maps.py`.

**Cost.** None.

**Attacked.** A tester compared boxes on five maps with 0.2.0. It held, but a narrow map in metres with a wrong CRS was then refused too ([Z50](z50-narrow-map-in-metres.md)).
