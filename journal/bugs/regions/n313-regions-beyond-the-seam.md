# N313: a region that leaves a sinusoidal map across 180 degrees is `ok`

Found by the independent test of the fixes to sizes and codes.

**How it showed.** A map in the MODIS sinusoidal projection held Fiji west of 180 degrees. A region from 179° E to 179° W had the cells of its western half only, but the status `ok`.

**Cause.** `mark_regions_partly_off` in `src/regions/off_the_map.cpp` judges only regions near the map's rectangle. Here the map ends at the projection's own edge, which runs through the rectangle.

**Fix.** If a corner of the map is off the Earth, every region is clipped to it. That costs six more points of PROJ for each polygon.

**Test.** `test_n313_*` in `tests/regressions/regions/test_regions_beyond_the_seam.py`.
