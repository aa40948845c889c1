# R54: a store that is moved in the same stop as the upgrade is not checked (open)

Left by the fix of [G21](bug-g21-incomplete-copy.md), and found by its second reader as a part of O24.

**How it showed.** The copy lacked an object of a map, and the cluster took it.

**Cause.** Version 0.2.0 did not record which store was its own, so nothing shows that this is another.

**Why it is open.** Such a copy looks just like a store that has lost an object. Checking at every upgrade would stop a whole cluster for one lost object.

**Test.** `test_r54_` in `tests/regressions/test_unchecked_copies.py`. It deletes the records that 0.2.0 never wrote.
