# N324: `focal` no longer judges its windows near the edge of the Earth

Found by the independent test of the later fixes to inputs and clients.

**How it showed.** On a Robinson map of the world in cells of 20 km, `focal --metric pland --side 31` was refused with a `--window` at 76° N, where by PROJ areas differ by a factor of 1.3 within the moving window. At 82° N, where the factor is 2.8, it was answered. So it was on a geostationary disc at 69° N (2.6), and an orthographic one at 72° N (1.7).

**Cause.** `area_scale_at` in `src/grid/window_distortion.cpp` gives NaN if any of the four scales round a cell is off the Earth, and NaN counts as no unevenness. That leaves out up to a 32nd of the map's side, just where it distorts most.

**Fix.** A scale just off the Earth is extrapolated, by parabolas through the logarithms of the three scales that lead to it from each side. The surface stays continuous, which N311 needs. It is an estimate, since a map keeps only 33 by 33 scales, and leaves [N326](n326-small-windows-at-the-earths-edge.md).

**Test.** `test_n324_*` in `tests/regressions/metrics/test_windows_near_the_earths_edge.py`.

**Cost.** Not timed. It is up to nine parabolas for each scale that is off the Earth, before a focal job.
