# K11: in degrees, the nearest neighbour was not the nearest

Found by an outside reviewer of 0.2.0.

**How it showed.** `enn` was 2,533 km for 1,785 in the Arctic, and 1,021 km for 499 beside the pole. `verify` agreed.

**Cause.** A halo keeps only the outermost cells of each row and column. On the round Earth the shortest way bends, and can pass those. To keep
the small halo, the search ranked pairs by another length than the one that it reported.

**Fix.** There is one distance, the geodesic (`metrics/ruler.h`), and the search ranks by it. A hidden cell stays in the halo until the rectangle holds
all that it could be nearest to (`measuring/hidden_runs.h`). Two halves are compared on all their sides, since the short way may leave by any.

**Tests.** `test_k11_*`, `Ruler.*`, `Measures.NeighboursAndLinksOnTheRoundEarthMatchThePlainTwins` and `tests/cluster/test_distances.py`. The last compares
every patch metric, links and buffers with SciPy, Shapely and PROJ, on thirteen kinds of map and in five ways of running.

**Cost.** Summaries have a new list, so the workers' format has a new version.
