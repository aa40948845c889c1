# N326: `focal` underrates the distortion of small windows at the very edge of the Earth

Found by comparing the fix of [N324](n324-windows-near-the-earths-edge.md) with PROJ. It is what remained of that bug.

**How it showed.** On a Robinson map in cells of 20 km, a window of 7 cells next to the pole was answered, though areas differ by a factor of 1.36 within it. So was one of 3 cells at the rim of a geostationary disc (1.22).

**Cause.** The scale grows or shrinks without bound there, faster than the map's 33 by 33 scales can show.

**What was tried.** Extrapolating them, which catches wider windows.

**Fix.** Before a focal job with shares on a distorted map, PROJ is asked about the outermost windows: those along the landscape's sides, and those at the Earth's edge, which is found by bisection along 33 rows and 33 columns.
A node asks a sandbox, and remembers the answer. Refusing every window near the edge would have hit sound ones, since the sides of a Robinson map are smooth.

**Test.** `test_n326_*` in `tests/regressions/metrics/test_windows_near_the_earths_edge.py`.

**Cost.** On 22 maps of the world or a continent, `focal` took up to 0.1 s more of the processor, and mostly about 0.02 s (one run each). Five of those 66 jobs are now refused: one on Winkel's projection up to 84° N, and four on a conic map that holds the pole. On equal-area maps such refusals were false ([N411](n411-equal-area-maps-at-a-pole.md)).
As elsewhere, a window counts even if it holds no data. A single spoiled place within a map, such as that pole, is seen only if one of those rows or columns comes near it.
