# W21: polygons in another CRS took more memory than they reserved

Noticed by the author of the fix of [S13](s13-small-polygons.md).

**How it showed.** 3.9 million triangles took a control node to 2.4 GiB, of 2 reserved. Triangles that all lay where the map's projection tears were far worse: 1.5 GiB, of 0.5 reserved.

**Cause.** Every polygon had its estimate at once, which is larger than a triangle. And each level of the descent through the tiles kept its own list of clipped polygons, which no limit counted.

**Fix.** Estimates are made for 50,000 polygons at a time, and the first list is no longer copied. The lists of the descent count against the limit on vertices while they are held.

Moving the work into [a sandbox](../security/s21-libraries-in-the-node.md) then took a node and its child to 711 MiB of 512. Both now give their freed polygons back to the system at once,
and polygons that name a CRS reserve a fourth copy, for the request that both sides hold. That left 464 MiB.

**Test.** `test_w21_` in `tests/regressions/security/test_hostile_requests.py`, which adds up the node and its children.

**Cost.** By default a job may have 3 million triangles in a named CRS, where it could have 3.9. Very many polygons that crowd at a tear are refused sooner, with the advice to give them in the map's CRS. The limit's fixed part, 128 MB for any job, was still not reserved ([J63](j63-added-vertices.md), since mended).

**Second reader.** A world grid of one degree gave the numbers of 0.2.0 on maps in two projections that tear. Found that one of half a degree is now refused ([J23](../regions/j23-world-grid.md), since mended).
