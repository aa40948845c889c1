# V72: a store that 0.2.0 took over is only partly checked if it moves with the upgrade

What remains of [G72](g72-restored-under-0-2-0.md). Its developer named the limit, and a tester reproduced it with 0.2.0 itself.

**How it shows.** Under 0.2.0, a ledger was restored and took over, and then made a map and a result. The store was copied without one of them, and the new version started on the copy. It confirmed changes there.
The result got 500, and a job on the map failed. Both named the missing object.

**Cause.** 0.2.0 noted neither which results its take-over found, nor which records are later. So what a copy lacks looks like what had been collected before the take-over.

**What was tried.** Checking everything refused a whole store, which was G72. A later map of which the copy has anything is now checked, since `kept` would list it if it were older (`test_g72_a_part_`).
That costs one listing for each map, once.

For a result from before the take-over, no fix is possible. G72's test and this one end with the same kind of ledger and the same missing object, and 0.2.0 wrote nothing that says whether it went before or after.

Later records are now told by the time of the file `kept`, so all of them are checked in a folder whose copy keeps the times (`test_g72_a_folder_`, which fails without that). A copy with later times excuses them as before, and so does a bucket.
If a node's clock was far ahead of the store's, a whole copy may be refused. The refusal says how to go on.

Checking each result of which the copy has a part was rejected: `kept` lists no results, so one that was half collected at the take-over would refuse a whole store.

**Fix.** Nothing is excused any more. A store whose place the ledger has not recorded is [checked whole](../../store-check.md), and an operator accepts what was already gone.

**Test.** `test_v72_` in `tests/regressions/store/test_unchecked_copies.py`. Its control lacks an earlier map, and is refused.
