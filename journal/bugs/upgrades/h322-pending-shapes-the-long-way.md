# H322: pending edits and barriers still go the long way round the Earth after the upgrade

**Found by** the independent test of the later cluster fixes.

**How it showed.** 7bab56d9 accepts an edit from 179.9 to -179.9 degrees (E106). After the upgrade the job ends as done with 71,960 edited cells in place of 40. As a barrier it takes 79,200 cells in place of 88. A fresh request is refused. With 180.1, the pending job is right.
Two more pending jobs were done though a fresh one is refused: barriers that all miss the map (E107), and a named set beside `points` (A109, from 0.3.0 too).

**Cause.** `check_edits_and_mask` in `earlier_jobs.cpp` checks only codes. The shapes are used as the earlier release placed them, so no newer rule of placing applies. An earlier job with placed shapes could be failed, at least on a map in degrees.

**Fix.** The shapes as they were sent are gone, so `earlier_shapes.cpp` judges them as they were placed, on each grid. Shapes that miss the map, and a long edge in the map's own CRS, get a new job's refusal.
From another CRS, a long edge has become even pieces that are cut at the map's edge, or that run for over 2,000 km. Such shapes fail the job, even [some sound ones](h325-sound-jobs-fail-in-an-upgrade.md).
A region carries a mark of its long edge. That now fails the job, or refuses a later one with `job:ID`, where it gave a warning.
A request with `points` or `candidates` beside a set keeps only the set's name. So the set is placed again, and compared with the job's regions.

**What was tried.** At first, a job failed if its shapes touched half of 16 columns across the map. That failed sound roads, and passed all four long edges that we then tried on a map of Fiji in UTM.

**What it cannot see.** A set that was purged meanwhile, `candidates` beside `job:ID`, and polygons that were sent as `points` without radii: those jobs give right figures for the shapes that were sent. Nor a long edge on a map of a few hundred cells, or beyond 84 degrees of latitude. [R404](r404-pending-jobs-that-still-run.md) has mended most of these.

**Cost.** Not timed. Before each attempt at such a job, its control node reads its shapes once more, and places its points or candidates again.

**Test.** `test_h322_` in `tests/regressions/test_pending_shapes_in_an_upgrade.py`, with a control case, and `test_pending_as_fresh.py` beside it.
