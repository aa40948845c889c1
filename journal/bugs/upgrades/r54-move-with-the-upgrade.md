# R54: a store that was moved in the same stop as the upgrade was not checked

Left by the fix of [G21](../store/g21-incomplete-copy.md), and found by its second reader as a part of O24.

**How it showed.** The copy lacked an object of a map, and the cluster took it.

**Cause.** Version 0.2.0 did not record which store was its own. Checking at every upgrade would stop a whole cluster for one lost object.

**Fix.** A store's identity object is written before any job. If it is younger than a record of the ledger, the store is a copy, and is checked.

**Tests.** `test_r54_` in `tests/regressions/store/test_unchecked_copies.py`, which deletes the records that 0.2.0 never wrote. It fails without the fix. Its control shows that a store which was never moved may still lack an object.

**Cost.** A store that was moved at any time under 0.2.0 is checked once in the upgrade. If it has lost an object, that takes a `take-over`. A wrong clock can cause the same check.

**Limits.** Of a store that 0.2.0 has taken over, the upgrade checks only the maps and sets that were there then ([G72](g72-restored-under-0-2-0.md)), so move that one afterwards. A copy that keeps even the time of birth, such as a bucket's replica, looks like the original in every respect while nothing is recorded. So does one whose clock is behind by the whole age of the cluster.

**Attacked.** A tester upgraded a cluster of 0.2.0 with 52 results of all five analyses while moving its store. It was refused until it was complete. A store that was never moved could still lack an object. But a whole copy that 0.2.0 had taken over was refused, if its restored ledger named something that had been collected (G72).
