# C413: R does not compare the codes of a cluster's maps that it counts one by one (open)

**Found by** the independent test of the fix of [R301](bug-r301-copies-of-a-check.md), which missed it.

**How it shows.** One map has 1 for forest and 2 for town, and another the reverse. Each has 300 ha of forest. `patch_table()` of the two on a cluster, with `group = list(wood = 1)`, gives 300 and 100 ha.
So did a list of one such map and a file. Regions without a CRS are likewise counted on maps of two CRSs. The files alone are refused.

**Cause.** The cluster sees one map in each request. `each_of_series` asks the program about such maps only if their grids differ, and the command `series` compares only rectangles and sizes.

**Fix of one part.** In a list with files, R counts the cluster's maps first and notes them in the series. The program then compares each file with them, by the names of their imports.

**Why the rest is open.** No run of the program sees two of a cluster's maps. That command must also compare the codes, and be told whether the shapes have a CRS. It needs each map's saved legend for that.

**Test.** `test_c413_` in `tests/regressions/test_gaps_in_the_clients.py`. Its cases `mixed` show the mended part.

**Cost.** Two more requests for each of a cluster's maps in a list with files; not timed. A message's "first map" is then the first on the cluster.
A conflict that only a saved legend settles is refused, until the job is given that legend.
