# J63: the vertices that another CRS adds are not reserved first (open)

Noticed by the author of the fix of [W21](bug-w21-polygons-in-another-crs.md). It breaks promise O16.

**How it shows.** With a `request_memory_bytes` of 64 MiB, 3,000 wide rectangles in degrees on a map in Mollweide raised the peak of a node and its sandbox by 259 MiB. Only then was the job refused for its size.

**Cause.** Placing may add eight million vertices (128 MB) before it asks the node for more memory, and the sandbox and the node hold several copies of them. A node places three jobs' polygons at once,
so by that ratio it can pass its allowance by about 1.7 GB. We did not measure that much. Likewise, an earlier job's vertices that repeat others are reserved only once they are decoded ([J64](bug-j64-earlier-regions.md)).

**Why it is open.** No fix was tried. Reserving the whole amount for every job would refuse small ones on a small node. Reserving in steps, as [J23](bug-j23-world-grid.md) does beyond that amount,
would place ordinary polygons several times, and the last change to these limits refused real ones.

**Test.** `test_j63_` in `tests/regressions/test_reserved_polygons.py`.
