# V72 (open): a store that 0.2.0 took over is only partly checked if it moves with the upgrade

What remains of [G72](bug-g72-restored-under-0-2-0.md). Its developer named the limit, and a tester reproduced it with 0.2.0 itself.

**How it shows.** Under 0.2.0, a ledger was restored and took over, and then made a map and a result. The store was copied without one of them, and the new version started on the copy. It confirmed changes there.
The result got 500, and a job on the map failed. Both named the missing object.

**Cause.** 0.2.0 noted neither which results its take-over found, nor which records are later. So what a copy lacks looks like what had been collected before the take-over.

**What was tried.** Checking everything refused a whole store, which was G72. A later map of which the copy has anything is now checked, since `kept` would list it if it were older (`test_g72_a_part_`).
That costs one listing for each map, once. A later map or set that is missing altogether is still not noticed, and nor is any result.

For a result from before the take-over, no fix is possible. G72's test and this one end with the same kind of ledger and the same missing object, and 0.2.0 wrote nothing that says whether it went before or after.
Later records could be told by the time of the object `kept`, but a copy need not keep that time. It would be safe where it only adds checks, as a copy's time is never earlier, but the nodes' clocks would have to agree with the store's. That was not tried.

**Test.** `test_v72_` in `tests/regressions/test_unchecked_copies.py`, which is expected to fail. Its control lacks an earlier map, and is refused.
