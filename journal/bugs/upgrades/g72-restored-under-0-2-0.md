# G72: a whole store that 0.2.0 had taken over was refused in the upgrade

Found by a tester of the fixes. The fix of [R54](r54-move-with-the-upgrade.md) caused it.

**How it showed.** Under 0.2.0, a backup was restored onto a copy of the store, and named a result that had been collected since. After the upgrade, every change got 503 for an incomplete copy.

**Cause.** Such records are excused by the list `held`, which 0.2.0 did not write.

**Fix.** The upgrade then looks only for the maps and sets in its list `kept`.

**Test.** `test_g72_` in `tests/regressions/store/test_unchecked_copies.py`, which fails without the fix.

**Cost.** If that store is moved again in the same stop as the upgrade, its results and later maps are not checked. Their absence cannot be told from what was gone at the take-over.

**What failed.** A first fix checked nothing in such a store, which the same tester pointed out.

**Attacked.** A tester moved and upgraded a store that 0.2.0 itself had taken over. A whole copy was taken, also after a purge. So was one without a later map or result, which is [V72](v72-taken-over-and-moved.md).
