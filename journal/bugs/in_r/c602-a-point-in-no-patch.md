# C602: R's `lsm_p_` functions failed for a point in no patch

Found by the independent test of the clients.

**How it showed.** `lsm_p_area(map, at = sites)` stopped with "missing value where TRUE/FALSE needed" if a site lay on no-data. Without that site, nothing told which row was which site.

**Cause.** Since the fix of C415, `id` is the patch's id and not the row's number. Such a point has none, which the test of the ids' size did not expect.

**Fix.** That test skips missing ids. With `at`, the table has the points' `name`, as that of `patch_table()` does.

**Cost.** One more column with `at`.

**Test.** `test_c602_` in `tests/regressions/classes/test_codes_by_every_route.py`.
