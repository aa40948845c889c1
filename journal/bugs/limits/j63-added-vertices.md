# J63: the vertices that another CRS adds were not reserved first

Noticed by the author of the fix of [W21](w21-polygons-in-another-crs.md). It broke promise O16.

**How it showed.** With a `request_memory_bytes` of 64 MiB, 3,000 wide rectangles in degrees on a map in Mollweide raised the peak of a node and its sandbox by 259 MiB. Only then was the job refused for its size.

**Cause.** Placing could add eight million vertices (128 MB) before it asked the node for more memory, and the sandbox and the node hold several copies of them. So could the copies of polygons on a map of over 360 degrees.
Likewise, an earlier job's vertices that repeat others were reserved only once they were decoded ([J64](j64-earlier-regions.md)).

**Fix.** The sandbox asks its node as it goes, each time that it needs another MiB (`reserve_in_node`). A refusal ends the request, so no result depends on the memory.
That replaces the repeated tries of [J23](../regions/j23-world-grid.md). Stored regions are reserved ring by ring as they are decoded.

**Tests.** The two `test_j63_` in `tests/regressions/requests/test_reserved_polygons.py`, which fail without the fix. The copies on a map of over 360 degrees have no test.

**Cost.** An added vertex reserves 64 bytes, where it reserved 48 afterwards. With the default setting that is about 500 MiB at most for small polygons, of a user's 2 GiB.

**Left.** A sandbox that has ended a call keeps its freed heap for up to 5 s. That counts with the node's jobs, and not against `request_memory_bytes`.

**Attacked.** A tester compared 14 jobs on maps in Mollweide, in Goode and of over 360 degrees with the code before, near a limit of 64 MiB. All that ran had the same results. One that ran before, with 200,000 vertices on the widest map, is now refused. Of 24 sent at once, each was right or got 429.
