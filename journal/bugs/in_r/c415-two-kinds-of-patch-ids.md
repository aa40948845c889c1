# C415: The ids of R's `lsm_p_` functions were not those of `patch_map()`

**Found by** the author of the clients' fixes.

**How it showed.** On a map of three patches, a join of `lsm_p_area()` to `patch_map()` by id gave one patch another's row, and two patches none. Nothing warned.

**Cause.** `patch_rows` numbered each layer's patches 1, 2, 3, as landscapemetrics does. The map has the program's ids.

**Fix.** R takes the program's ids. It asks for their column with `--patch-metrics id`, since a result does not tell the map's width. The rows keep their order.

**Other ways.** Numbering the map 1, 2, 3 would break its joins to polygons, links and other jobs, and R would have to rewrite every cell.

**Test.** `test_c415_` in `tests/regressions/clients/test_gaps_in_the_clients.py`.

**Cost.** One more column; not timed. A script that takes `id` for a row's number must change: `ave(t$id, t$layer, t$metric, FUN = seq_along)` gives the former numbers of a table without regions.
These functions need a program or a cluster of 0.4.0.
