# C208: an edge depth in cells was another depth in a year with finer cells

Found by the independent test of the clients' fixes.

**How it showed.** The same land at 10 m and at 5 m had 48 and 72 ha of core with `--edge-depth 10`.

**Cause.** A request on several maps was checked for its place only.

**Fix.** `check_same_place`, which every route asks, also refuses a size in cells if the maps' cells differ by over a hundredth.
That covers the edge depth, also the one that a core metric implies, the edge width, the radius, a moving window's side, and the mapping unit.

**Tests.** `tests/cluster/test_same_place.py`, and `test_c208_` in `tests/regressions`.

**Cost.** Density has no side in metres, so such maps must be taken one at a time, or resampled.
