# B504: R's trend of a cluster's maps missed an import beside a map without rules

Found by the independent test of the fix of S422.

**How it showed.** Two maps on two grids, one imported with `30=10`, were counted one by one. The same land had 49.30% and 47.46%.

**Cause.** `unlike_classes_in` sent the cluster neither the maps without rules nor the classes that the maps hold. It then put that answer in place of the jobs' own verdicts.

**Fix.** R sends every map's rules, with the classes of the version that its job counted, and adds the answer to those verdicts.
If that version is gone, the cluster assumes the worst, as for [S501](../page/s501-compare-and-a-map-without-rules.md).
Beside local maps, the program now learns the rules of every layer that a pattern matches, and not only the first one's.

**Cost.** One more request for each map, if maps are counted apart and their rules differ. Not timed.

**Test.** `test_b504_` in `tests/regressions/classes/test_codes_by_every_route.py`.
