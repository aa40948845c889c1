# C412: R refused a list of a cluster's maps on more than 8 grids

**Found by** the independent test of the clients' fixes, one of which caused it.

**How it showed.** `census()` of ten imported maps with different extents and one polygon stopped with "A request with polygons may have maps on 8 grids at most; send several."

**Cause.** R had begun to join such a list into one request. It knew that request's limit of maps, but not its limit of grids.

**Fix.** If the cluster answers "send several", R counts the maps one by one. So it needs no copy of that limit.

**Test.** `test_c412_` in `tests/regressions/classes/test_maps_counted_apart.py`.

**Cost.** Such a list takes one refused request, and then one for each map. Not timed. R depends on those two words of the message.
The cluster does not compare maps that it counts apart, so their classes go unchecked (C413).
