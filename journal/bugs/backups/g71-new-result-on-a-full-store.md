# G71: after any take-over, no result could be restored on a full store

Found by a tester who attacked the fix of [R51](r51-full-store-without-notice.md), which had caused it.

**How it showed.** The restore of a result that was newer than the take-over got 503, "free some space".

**Cause.** A job's record has no generation, so every result was given a spare head.

**Fix.** A result needs none if the last take-over did not find its folder.

**Test.** `test_g71_` in `tests/regressions/store/test_spare_heads.py`.

**Cost.** After a take-over, the restore of a result reads the list of the folders that it found.

**Attacked.** Its finder read the change and ran the case again. It held.
Another tester read it, and found no fault.
