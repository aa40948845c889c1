# K11: in degrees, the nearest neighbour was not the nearest

Found by an outside reviewer of 0.2.0.

**How it showed.** `enn` was 2,533 km for 1,785 in the Arctic, and 1,021 km for 499 beside the pole. `verify` agreed.

**Cause.** A halo keeps only the outermost cells of each row and column. On the round Earth the shortest way bends, and can pass those. To keep
the small halo, the search ranked pairs by another length than the one that it reported.

**Fix.** There is one distance, the geodesic (`metrics/ruler.h`), and the search ranks by it. A hidden cell stays in the halo until the rectangle holds
all that it could be nearest to (`measuring/hidden_runs.h`). Two halves are compared on all their sides, since the short way may leave by any.

**Tests.** `test_k11_*`, `Ruler.*`, `Measures.NeighboursAndLinksOnTheRoundEarthMatchThePlainTwins` and `tests/cluster/test_distances.py`. The last compares
every patch metric, links and buffers with SciPy, Shapely and PROJ, on seventeen kinds of map and in five ways of running.

**Cost.** Summaries have a new list, so the workers' format has a new version. The table has core-seconds of `run` on one thread, as medians of three turns on a
busy machine, for all the fixes to distances and links together.

| Map in degrees | Metric | 0.2.0 | Now |
|---|---|--:|--:|
| São Tomé, 20 M cells, half sea | `enn` | 0.20 | 0.25 |
| | `prox` at 300 m | 0.26 | 0.26 |
| Ecuador's 20 M cells, laid at 60° N | `enn` | 0.73 | 1.05 |
| | `prox` at 300 m | 3.6 | 4.7 |
| 9 M of those cells, as a world map | `enn` | 0.46 | 0.91 |
| | `prox` at 100 km | 1.5 | 1.3 |

The default metrics take as long as before.

**What failed.** At first the search was [quadratic between far shores](m2-far-shores.md), and [mirror images](m4-mirror-images.md) did not tie.

**Second reader.** Over 1,000 random maps, on four ellipsoids, matched PROJ for `enn` and links. Between two far and ragged shores the search is now quadratic: 44 core-seconds for 0.3 (M2). Mirror images across the equator break the rule for ties on 5 x 9 cells (M4).
