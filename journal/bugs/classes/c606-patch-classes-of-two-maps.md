# C606: `patch_classes` was taken on maps that name its code differently

**Found by** the independent test of the fix of [C413](../in_r/c413-cluster-maps-counted-apart.md).

**How it showed.** In R, `patch_table(maps, patch_classes = 1)` gave the forests of one map and the towns of the next, on files and on a cluster. `group` and `contrast` are refused on the same maps.

**Cause.** `options_with_classes` in `src/census/same_codes.cpp` lacked that option. For a cluster, `as_one_job` also drops it, since a job on several maps has no table.

**Fix.** The option is now in that list. For a cluster, `as_one_job` sends a contrast weight in its place, which gets the same comparison.

**Cost.** Such a table of maps with conflicting names now needs a legend.

**Test.** `test_c606_` in `tests/regressions/in_r/test_names_that_r_does_not_compare.py`, and the last tests of `test_codes_by_every_route.py`.
