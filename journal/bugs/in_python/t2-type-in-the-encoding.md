# T2: an array with a type in its encoding lost its file's mask

Found by a tester of the fixes.

**How it showed.** The hidden cells counted as a class. The fix of Q3 caused this.

**Cause.** That key passed for proof that the mask had been applied, but users set it too.

**Fix.** It counts only in an array of floats that holds a NaN.

**Tests.** `test_t2_...` in `tests/regressions/regions/test_cut_regions_and_masks.py`.

**Cost.** A masked float array that is cut down to a part without hidden cells is refused, with a way to go on.
