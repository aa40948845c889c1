# V72 (open): a store that 0.2.0 took over is only partly checked if it moves with the upgrade

What remains of [G72](bug-g72-restored-under-0-2-0.md). Its developer named the limit, and a tester reproduced it with 0.2.0 itself.

**How it shows.** Under 0.2.0, a ledger was restored and took over, and then made a map and a result. The store was copied without one of them, and the new version started on the copy. It confirmed changes there.
The result got 500, and a job on the map failed. Both named the missing object.

**Cause.** 0.2.0 noted neither which results its take-over found, nor which records are later. So what a copy lacks looks like what had been collected before the take-over.

**What was tried.** Checking everything refused a whole store, which was G72. Nothing else was tried. The time of the object `kept` would tell the later records, but a copy need not keep it.

**Test.** `test_v72_` in `tests/regressions/test_unchecked_copies.py`, which is expected to fail. Its control lacks an earlier map, and is refused.
