# G70: an item whose head was archived could not be restored

Found by a tester who attacked the fix of [R51](../backups/r51-full-store-without-notice.md), which had caused it.

**How it showed.** After a take-over, the bucket answered the copy of the head with 403 `InvalidObjectState`. The restore got 503 until the item expired.

**Cause.** The code excused a denial, but a cluster's store reports every denial as an outage.

**Fix.** It looks for that code of the bucket's. Any other denial still refuses the restore, since some buckets say no more when they are full.

**Test.** `test_g70_` in `tests/regressions/store/test_spare_heads.py`.

**Cost.** Such an item has no spare, so R51 could still happen to it.

**Attacked.** Its finder read the change and ran the case again. It held.
Another tester showed that the cost is real: [V73](../backups/v73-archived-head-without-a-spare.md).
