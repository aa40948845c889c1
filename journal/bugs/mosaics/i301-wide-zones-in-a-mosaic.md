# I301: zones of a wide type in a VRT are not read as the map is

Found by the independent test of the core.

**How it showed.** A VRT is given as its own zones, so each region must hold one class, and all of it. (1) Float tiles overlap, and the upper has undeclared NaN: half of each zone is lost in silence. 7bab56d9 refused this. (2) UInt16 tiles with cells of 0.00833 degrees: 3% of the cells go to a neighbouring zone, against 0.2% in 7bab56d9. Tiles of bytes, or with NaN declared, are right.

**Cause.** `Zones::numbers_in` (src/raster/vector/zones.cpp, from d0c14264) takes the grid and the no-data from the list of tiles, but wide numbers from GDAL's own mosaic. That paints NaN over the lower tile, and places the tiles on the rounded grid.

**Fix.** The second reader is deleted. The reader of maps gives the numbers digit by digit, to the base 120, each digit as a map of classes. The zones' warnings now reach the result too.

**Cost.** Wide zones are read once for numbers under 60, twice under 7,200, and up to five times. Before, they were read twice. That was not timed. The reader's new branch is within the noise: a threshold on 16 million random floats took 1.15 to 1.55 s of processor time before and 1.23 to 1.36 s after, in five turns on a busy machine.

**Test.** `test_i301_*` in `tests/regressions/mosaics/test_wide_zones_in_mosaics.py`.
