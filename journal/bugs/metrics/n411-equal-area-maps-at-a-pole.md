# N411: `focal` refused shares on equal-area maps that reach a pole

Found by the independent test of the fix of [N326](n326-small-windows-at-the-earths-edge.md), which made it common.

**How it showed.** `focal --metric pland` said that areas were distorted by up to 43% on North America in Albers, and by 16% on the MODIS tile at the South Pole. Both keep areas exactly.

**Cause.** A scale is measured by the chords of a square of 100 m. Next to a pole its sides are bent on the ground, and the search for the Earth's edge leads just there.

**Fix.** Where the square seems to distort areas, one of 0.1 m is measured too, and taken if it keeps them. We did not use the small square everywhere, since PROJ's iterated inverses may be too coarse for it.
Skipping the search on equal-area maps would have left the case in which one of the map's own 33 by 33 scales lies at the pole.

**Cost.** Four more points for PROJ, beside six, at each place where areas are distorted; not timed. A conformal conic map does distort areas at its pole, so a window there can still be refused, with data or without.
On Canada in EPSG:3978 with the pole, three cell sizes and three windows gave no refusal that the program did not make before N326.

**Test.** `test_n411_*` in `tests/regressions/metrics/test_windows_near_the_earths_edge.py`.
