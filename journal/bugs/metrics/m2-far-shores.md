# M2: enn between two far shores took quadratic time

Found by a tester of the fixes.

**How it showed.** Two ragged ice caps on a world map took 44 core-seconds, where 0.2.0 took 0.3. The fix of K11 caused this.

**Cause.** Over thousands of kilometres the quick bound on a distance is a hundredth short. Along a parallel that lets half the world through, and each pair then got a geodesic.

**Fix.** Where the quick bound is a close call, the search bounds a node by the geodesics to its first and last rows.

**Tests.** `test_m2_...` in `tests/regressions/metrics/test_far_distances.py`. It now takes a second, with the writing of its map.

**Cost.** Two geodesics for each such node.

**Second reader.** Six more pairs of shores on a world map of 26 million cells, such as meridians and caps at both poles, took 1.7 core-seconds at most.
