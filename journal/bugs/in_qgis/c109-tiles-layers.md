# C109: QGIS ignored a tile layer's no-data settings

**Found by** the independent test of the clients.

**How it showed.** A class whose no-data value was turned off still became no-data in the new map.

**Cause.** Tiles went by their source alone, past the function that checks any other layer.

**Fix.** They go through it too, so their CRS and a changed file count as well. Options that the algorithm lacks are refused.
A `BBOX` in QGIS's own order, which took the whole map, is refused with the numbers in the right order.

**Test.** `tests/regressions/in_python/test_objects_give_the_programs_numbers.py`.

**Cost.** Each open tile is compared with its file first.
