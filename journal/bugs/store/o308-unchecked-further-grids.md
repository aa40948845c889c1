# O308: `store check` misses a result's polygons on any grid but the first

**Found by** the independent test of the operator's tools.

**How it showed.** A job has polygons, and two maps on different grids. With the result's `grid-*.regions` of the second map removed, `store check` says "Nothing is lost". `job:ID` on that map is then refused: its regions "are no longer kept". The first map's object is named if it is lost.

**Cause.** `result` in `control/check/needs.cpp` asks for the copy of `regions_key`, but not for those of `further_regions_keys`, which `find_on_grid` reads. A moved store is checked by the same list.

**Fix.** The check needs each grid's polygons. A job's end looks for each grid's too, and has the other nodes do so. 7bab56d9 kept only the first grid's. Its keys have no label of a grid, so those may be absent.

**Test.** `test_o308_` in `tests/regressions/regions/test_unchecked_further_grids.py`.

**Cost.** A check reads one more object for each further grid of a result. Not timed.
