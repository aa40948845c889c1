# C415: The ids of R's `lsm_p_` functions are not those of `patch_map()` (open)

**Found by** the author of the clients' fixes.

**How it shows.** On a map of three patches, a join of `lsm_p_area()` to `patch_map()` by id gives one patch another's row, and two patches none. Nothing warns.

**Cause.** `patch_rows` numbers each layer's patches 1, 2, 3, as landscapemetrics does. The map has the program's ids.

**Why it is open.** No fix was tried. Scripts for landscapemetrics expect the first numbers, and the program's other outputs share the second.

**Test.** `test_c415_` in `tests/regressions/test_gaps_in_the_clients.py`.

**Cost.** None, since nothing changed.
