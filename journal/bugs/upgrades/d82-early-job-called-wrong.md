# D82: in the middle of an upgrade, a sound job was called a bad request

Found by a tester. The fix of [P81](p81-job-run-by-020.md) made it last, where it had lasted a moment.

**How it showed.** One control node had not yet been upgraded. A `bbox` on a world map of 0.2.0 with swapped axes got 400, and so did a change job against a new import of its file. Both ran later.

**Cause.** Jobs were checked against the record, which was not yet transposed.

**Fix.** A node remembers what such a record will become. A job that fits only that gets P81's 503.

**Test.** `test_d82_` in `tests/regressions/upgrades/test_earlier_world_maps.py`, which fails without the fix.

**Cost.** None. Until a node has read the map's manifest, a moment after its start, it still answers 400.

**Attacked** by a tester, by reading only: the new check can turn a 400 into a 503, and cannot admit or refuse another job. Its test was run, and fails with the earlier program.

**Replaced.** The control nodes now [upgrade together](../../upgrades.md), and old records are corrected once. The test now checks that.
