# J23: a world grid of half a degree is refused on a map in Mollweide (open)

Found by a tester of [the fix of W21](bug-w21-polygons-in-another-crs.md), which had caused it.

**How it showed.** The 259,200 squares of that grid, in WGS 84, "cannot be placed on the map", as that "takes too much work". Version 0.2.0 places them. A grid of one degree still works.

**Cause**, by reading. The lists of the descent through the tiles now count against the limit on vertices at each level, and a square brings too little to that limit.

**Fix.** None yet. Each polygon needs an allowance for those lists, both in the limit and in what a node reserves.

**Test.** `test_j23_` in `tests/regressions/test_world_grid.py`.
