# M3: the pairs within a radius filled the memory

Found by a tester of the fix of [N2](n2-pairs-on-a-seam.md), which had caused it.

**How it showed.** On a chequerboard of 270,000 cells, `connect` at a radius of 300 took 3.7 GB. On a cluster the job failed as too large.

**Cause.** The search swept over runs, and a link waited until one of its patches was past. Those grow with the fourth power of the radius.
Links also waited at a rim, between a long patch that had given up some runs and every tiny patch near those.

**Fix.** The patches now take turns, and each finds its neighbours in the R-tree that `enn` uses. So only one patch's links are held at a time.
A patch that must wait keeps its runs to two radii from the rim, so a tiny patch has no link that waits. The hash table of links is gone, and so are the runs that were copied across the antimeridian.
The reason of a task that is too large now names `--radius` too.

**Tests.** `test_m3_` in `tests/regressions/metrics/test_far_distances.py`, with one map for each cause.

**Cost.** A summary holds more runs of long patches. Small radii are slower, and large ones faster. The results were the same in these runs, on one thread of a busy machine:

| Map | Radius | Before | After |
|---|--:|--:|--:|
| Chequerboard of 150 x 150 | 70 | 19.2 s, 319 MB | 1.5 s, 76 MB |
| Augusta | 300 | 14.2 s, 198 MB | 3.9 s, 76 MB |
| Rhode Island | 60 | 10.5 s, 125 MB | 8.7 s, 122 MB |
| Rhode Island | 10 | 1.2 s, 117 MB | 2.1 s, 117 MB |

**Second reader.** Compared over 2,000 jobs on random maps, in odd tiles and on a cluster, with `verify`, and 250 with brute force. No link was missing or of a wrong length. Thin stripes at a radius of 30 take twice as long as in 0.2.0.
