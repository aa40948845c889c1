# S205: `store check` blamed the wrong object of a large set that 0.3.0 had restored

Found by the independent test of the store's fixes.

**How it showed.** With a page missing, it called the set's sound `geojson` damaged.

**Cause.** 0.3.0 drops `is_paged` from the record, so the check read the set as one object.

**Fix.** The check and the restore from the trash go by what the head holds.

**Test.** `test_s205_` in `tests/regressions/upgrades/test_going_back.py`.

**Cost.** None.
