# C606: `patch_classes` is taken on maps that name its code differently (open)

**Found by** the independent test of the fix of [C413](bug-c413-cluster-maps-counted-apart.md).

**How it shows.** In R, `patch_table(maps, patch_classes = 1)` gives the forests of one map and the towns of the next, on files and on a cluster. `group` and `contrast` are refused on the same maps.

**Cause.** `options_with_classes` in `src/census/same_codes.cpp` lacks that option. For a cluster, `as_one_job` also drops it, since a job on several maps has no table.

**Fix.** None was tried.

**Test.** `test_c606_` in `tests/regressions/test_names_that_r_does_not_compare.py`, which is expected to fail.
