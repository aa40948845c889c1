# Q73: a window that 0.2.0 admitted in the middle of an upgrade counted other ground

Found by a tester of [F73](f73-window-of-a-waiting-job.md), whose fix caused it.

**How it showed.** The upgraded nodes had transposed the record of a world map with swapped axes. The last node of 0.2.0 showed the new size and admitted a window by it. An upgraded node then ran the job, and transposed that window too.

**Cause.** Every job that 0.2.0 had written was taken to be from before the record was transposed.

**Fix.** The transaction that transposes a record also writes the key `transposed/VERSION`. A window is transposed only if its job is no younger than that key, or if there is none.

**Test.** `test_q73_` in `tests/regressions/upgrades/test_earlier_world_maps.py`, which fails without the fix. It rewrites a job's record as 0.2.0 writes it. The finder's scripts of Q73 and F73, which run the real 0.2.0, pass too.

**Cost.** One small key for each such map, which stays for ever. One read of the ledger before a job with a window starts, if 0.2.0 admitted it or its map's record has swapped axes.

**Mended later.** A job that a node of 0.2.0 runs itself: [P81](p81-job-run-by-020.md).

**Not chosen.** A field in the map's record would go when the map is deleted, or when 0.2.0 changes its legend.

**Attacked.** A tester read the change and reran its test, and found no fault. No other attack was tried.

**Replaced.** The control nodes now [upgrade together](../../upgrades.md), and old records are corrected once. The test now checks that.
