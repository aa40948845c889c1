# N401: on a rotated map, a patch's `bbox` was too large

Found by an independent test of the core's numbers.

**How it showed.** On a grid that is turned by 45 degrees, a diagonal patch that is 42 m high got a box of 2,122 m.

**Cause.** The measure took the box in rows and columns, and then the box round that one's corners.

**Fix.** On a rotated or sheared map, each patch keeps its four outermost corners. They are compared in whole numbers, so no tiling shows. Other maps keep the old way, which is exact there.

**Test.** `test_n401_` in `tests/regressions/outputs/test_boxes_on_rotated_maps.py`, against NumPy.

**Cost.** On a rotated map of 36 million cells, a table with `bbox` took 0.37 to 0.43 s of one core, against 0.23 to 0.29 s (three runs each, in turns). Its summaries between workers gain those corners.
