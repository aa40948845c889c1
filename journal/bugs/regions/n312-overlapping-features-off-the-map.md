# N312: a region of overlapping features is `ok` though over a tenth of it is off the map

Found by the independent test of the fixes to sizes and codes.

**How it showed.** A farm lay 15% off the map, and was `partly_off`. With a second feature of the same name, a field within the farm, the very same ground was `ok`.

**Cause.** `is_partly_off` in `src/regions/off_the_map.cpp` adds up the areas of a region's polygons, so an overlap counts twice. The lattice before it took their union.

**Fix.** Where a region of several polygons lies on both sides of the map's edge, its overlaps are estimated in up to 128 strips, and taken off. A region without any keeps its exact share.

**Test.** `test_n312_*` in `tests/regressions/regions/test_overlapping_features_off_the_map.py`.

**Cost.** Not timed. Only a region of several polygons that crosses the map's edge pays for the strips.
