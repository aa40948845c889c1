# C413: R does not compare the codes of a cluster's maps that it counts one by one

**Found by** the independent test of the fix of [R301](r301-copies-of-a-check.md), which missed it.

**How it shows.** One map has 1 for forest and 2 for town, and another the reverse. Each has 300 ha of forest. `patch_table()` of the two on a cluster, with `group = list(wood = 1)`, gives 300 and 100 ha.
So did a list of one such map and a file. Regions without a CRS are likewise counted on maps of two CRSs. The files alone are refused.

**Cause.** The cluster sees one map in each request. `each_of_series` asks the program about such maps only if their grids differ, and the command `series` compares only rectangles and sizes.

**Fix of one part.** In a list with files, R counts the cluster's maps first and notes them in the series. The program then compares each file with them, by the names of their imports.

**Fix for one cluster.** After the counts, R submits one job on all of that cluster's maps, without the outputs, and cancels it. Its admission compares the codes and the shapes' CRS, so R needs no program.
If that is too much for one request, R sends the first map with seven others at a time.

**What was left in 0.4.0.** Nothing compares the maps of two clusters, or a saved legend with a file. The command `series` would need the saved legends, and to know whether the shapes have a CRS. That was not tried.
On one cluster, points of `at` without a CRS are not compared, since they need a table. Beyond 200 maps, or 8 grids with edits, barriers or a mask, a map's codes are compared only within its request.

**The later fix.** Each result now [describes its map](../../same-classes.md), and the cluster compares the results. That covers all of the above, and R submits no job as a check.

**Test.** `test_c413_` in `tests/regressions/clients/test_gaps_in_the_clients.py`. Its cases `mixed` and `cluster` show the mended parts.

**Cost in 0.4.0.** Two more requests for each of a cluster's maps in a list with files; not timed. A message's "first map" is then the first on the cluster.
A conflict that only a saved legend settles is refused, until the job is given that legend.
A list with options such as classes or shapes leaves one more job in the user's list, most often a cancelled one.
