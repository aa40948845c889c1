# R404: pending jobs that run after an upgrade, although they would now be refused

Found by reading `control/admission/earlier_jobs.cpp`. Such a job gives what the earlier release would have given.

**Cause.** The earlier release stored shapes only as it had placed them, and kept only one name for a job's regions.

**Mended.**

- `points` or `candidates` beside a named set or `job:ID`. Those regions are placed again, and compared with the job's. The record of `job:ID` is read from the ledger for that.
- Shapes without a CRS on maps in several. They were never cut or moved, so a vertex has the same coordinates on two maps. Two nearly equal CRSs give that for sound shapes too, so `earlier_crs.cpp` moves the vertex, and fails the job only if it lands elsewhere. A mask, and the pages of a table of regions, still name their CRS.
- An edge of over 180 degrees on a map of up to 256 cells, where a polygon became one rectangle for each run of cells. Near a pole, such an edge is under 2,000 km long, so we add up the angle of its pieces round the pole.
  Of 48 long edges on maps of 12 to 600 cells a side, in UTM and at the South Pole, 9 ran before. None runs now.

**Lines, mended last.** Lines that miss a map were dropped from it. So if lines have no CRS, and none of them meets the coordinates of both maps, they share no vertex.
Where the maps show different places, lines with a CRS give the same record, and no rule can tell the two apart.
Failing every job with lines on maps in several CRSs would hit the usual sound one: a road on two years of one place.
So we turned the burden round. We move up to 1,000 vertices from the first map to the other, and the job runs only if one lands on a vertex there, or on itself. Polygons beside the lines settle it as before.

**Cost.** These sound jobs fail too, and must be submitted again:

- one with buffers or candidates from a purged set, or from a job whose regions are no longer kept;
- one whose edits or barriers go over half way round a pole;
- one on a map of up to 256 cells, with a polygon that is one row high and ends at the map's edge;
- one on maps in several CRSs whose edits or barriers are mere lines, if the first map shares no vertex of them with another, as when the maps show different places.

A pending job of an earlier release reads its shapes once more for each CRS, and may ask a sandbox. That was not timed.

**Tests.** `test_r404_` in `tests/regressions/upgrades/test_pending_without_its_names.py`, `test_pending_on_two_crss.py` and `test_pending_long_edges.py`.

## Since 0.4.0

The code that this page describes has gone: [a running cluster now upgrades only from 0.4.0](../../old-programs.md).
