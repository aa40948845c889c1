# J23: a world grid of half a degree was refused on a map in Mollweide

Found by a tester of [the fix of W21](../limits/w21-polygons-in-another-crs.md), which had caused it.

**How it showed.** The 259,200 squares of that grid, in WGS 84, "cannot be placed on the map", as that "takes too much work". Version 0.2.0 places them.

**Cause.** The lists of the descent through the tiles counted against the limit on vertices at each level. So that limit had become lower than in 0.2.0, by an amount that depends on the polygons.

**Fix.** The limit on vertices is that of 0.2.0 again, and memory has a limit of its own. A node that meets it reserves 128 MiB more for the request and places the polygons again, then twice that, and so on
up to the user's share. A lack of memory never leads to the coarser tolerance, so the result does not depend on it. `run` has no such limit, as in 0.2.0.
Since [J63](../limits/j63-added-vertices.md), the sandbox asks for that memory as it goes, and places them once.

**Tests.** The two `test_j23_` in `tests/regressions/regions/test_world_grid.py`. Grids of a half and a quarter of a degree gave the numbers of 0.2.0 in Mollweide, as did one of half a degree in Goode, also from 0 to 360 degrees.

**What failed.** The test on a cluster first had 150,000 triangles, which need all the processor time that placing may take, as in 0.2.0 (F52, found by a tester). It now has one long polygon.

**Cost.** On a cluster such polygons are placed in part a few times. Their limit on processor time is unchanged, and on a busy machine the grid in Goode and the one from 0 to 360 degrees passed it, as they did in 0.2.0.

**Attacked.** A tester placed the grid on a cluster. Mollweide passed and Goode was refused, both as in 0.2.0. The second test came too near the limit on processor time (F52).

**Checked.** A second reader found the new test as strict: without the fix, the long polygon is refused as too much work.
