# N311: `focal` refuses shares in a window of 3 cells on a Robinson or Winkel map of the world

Found by the independent test of the fixes to sizes and codes.

**How it showed.** A world from 80° N to 60° S was warped to Robinson or Winkel Tripel, in cells of 10 km. `focal --metric pland --side 3` was refused for "so wide a moving window". By PROJ, areas differ by at most 1% (Robinson) or 2.6% (Winkel) within any such window. A `--window` that leaves out the map's corners is taken.

**Cause.** `area_scale_at` in `src/grid/window_distortion.cpp` leaves out a scale that is off the Earth and divides by the other weights. So it jumps at such a place, between the values of neighbours a 32nd of the map away. `middles_to_try` puts its windows on just those places.

**Fix.** A scale is interpolated only between four that are on the Earth, and geometrically.

**Test.** `test_n311_*` in `tests/regressions/metrics/test_small_windows_on_world_maps.py`.

**Cost.** Not timed. It is a few logarithms for each of at most 1,089 windows, before a focal job on a distorted map.
