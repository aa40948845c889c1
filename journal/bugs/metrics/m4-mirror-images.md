# M4: of two mirror images across the equator, enn_id was the higher

Found by a tester of the fixes.

**How it showed.** On cells of 0.1°, the two distances differed in their last bits.

**Cause.** Latitudes were counted from the map's top, and so rounded differently in the north and the south.

**Fix.** Where rows mirror each other, they are counted from the equator.

**Tests.** `test_m4_...` in `tests/regressions/metrics/test_far_distances.py`.

**Cost.** Distances in degrees change in their last bits.

**Second reader.** 120 mirrored maps, with seven sizes of cell and north up or down, all gave the lower id.
