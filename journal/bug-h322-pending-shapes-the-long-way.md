# H322: pending edits and barriers still go the long way round the Earth after the upgrade

**Found by** the independent test of the later cluster fixes.

**How it showed.** 7bab56d9 accepts an edit from 179.9 to -179.9 degrees (E106). After the upgrade the job ends as done with 71,960 edited cells in place of 40. As a barrier it takes 79,200 cells in place of 88. A fresh request is refused. With 180.1, the pending job is right.
Two more pending jobs were done though a fresh one is refused: barriers that all miss the map (E107), and a named set beside `points` (A109, from 0.3.0 too).

**Cause.** `check_edits_and_mask` in `earlier_jobs.cpp` checks only codes. The shapes are used as the earlier release placed them, so no newer rule of placing applies. An earlier job with placed shapes could be failed, at least on a map in degrees.

**Fix.** The shapes as they were sent are gone. So an earlier job fails if its edits or barriers touch half of 16 columns across the map, as an edge of over 180 degrees does. That also fails a sound job with long roads, which must be sent again. Barriers that miss the map, and a set beside `points`, still run as the earlier release accepted them.

**Test.** `test_h322_` in `tests/regressions/test_pending_shapes_in_an_upgrade.py`, with a control case.
