# K116: kilometres round the origin of a map's own projection were taken as metres

Found by the independent check of what the documents admit. Since [the rule for units](../../units.md), only R asks.

**How it showed.** After `terra::subst`, a netCDF map had 4 ha for 4,000,000.

**Cause.** A map that holds the origin of its projection was taken for a site in metres. And between 1 and 10 units a cell, the checks for degrees and for kilometres each left it to the other.

**Fix.** It is asked about if a cell has up to 5 units, or the standard parallels are over a degree apart.

**What else was tried.** Asking up to 10 units would also catch WorldCover warped to a site, which is common.

**Tests.** `test_k116_*`, and `test_a_map_round_the_origin_of_its_own_projection_*` in tests/cli/test_true_metres.py.

**Cost.** A sound map with cells of up to 5 m, in a projection of its own, needs one command. Cells of over 5 km still pass.
