# D604: a pending polygon without a CRS still ran if it began at a map's edge

**Found by** the independent test of the last fixes. It was left of [R404](r404-pending-jobs-that-still-run.md).

**How it showed.** A strip of the map's full height, without a CRS, was pending on maps in two. It ran after the upgrade, while a fresh job is refused.

**Cause.** Vertices on a map's edge were not compared, since a polygon with a CRS may have been cut there.

**Fix.** They are compared too. We first spared the corners of both maps, which let a map's own outline run. The sound polygon over two zones in `test_pending_on_two_crss.py` did not need that.

**Cost.** A sound polygon that was cut to the same corner on two maps in different CRSs fails. So the reason now says that nothing shows its CRS, and to submit the job again.

**Tests.** `tests/regressions/test_pending_shapes_at_the_edge.py`.
