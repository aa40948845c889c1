# P81: in the middle of an upgrade, a node of 0.2.0 could count other ground

Named as a limit by the developer of [Q73](q73-window-admitted-by-020.md). The fix of [Q55](../regions/q55-earlier-import-with-swapped-axes.md) caused it.

**How it showed.** By reading, and not with a real 0.2.0. The upgraded nodes transposed the record of a world map with swapped axes, and a client chose a window by the new size. A node of 0.2.0 that ran the job read the map as it is stored.
The same went for regions that an upgraded node had placed.

**Cause.** The record was transposed as soon as one upgraded node had seen it.

**Fix.** A node that finds such a map writes the key `upgraded/NAME`. The record is transposed once every control node has one. Until then, both versions take a window by the old size.
Pictures and new regions go by the new one, so an upgraded node answers 503 to those meanwhile.

**Test.** `test_p81_` in `tests/regressions/upgrades/test_earlier_world_maps.py`, which fails without the fix.
It failed once in about 50 runs, on a very busy machine: the first control node refused connections after `cluster start`. Its log was lost, and the cause is not known.
It then passed 57 runs of 57 at a load of 60 to 140, and a reading of the start-up found no race. If another program has that node's API port, the node ends for good, but `cluster start` said so in 6 tries of 6.

**Cost.** Those 503s, on such maps only. They last until every control node has been started with this version, or the map is imported again. Meanwhile each node reads such a map's manifest and writes its key every 5 s.

**Not chosen.** Keeping such jobs from the old node. It takes over whatever it finds, and admits jobs itself.

**Attacked** by a tester, with one control node of three down. Whole maps, grids and distances matched a new import, before and after that node started. Until then a bbox, or a change against a new import, was called bad input instead of getting the 503 (D82).

**Replaced.** The control nodes now [upgrade together](../../upgrades.md), and old records are corrected once. The test now checks that.
