# Q202: a mask without a CRS kept another place in a year with another CRS

Found by the independent test of the fix of [W106](../page/w106-one-place.md).

**How it showed.** Two maps of the same land, with false eastings 300 m apart, gave other cells under one mask.

**Cause.** The comparison of places looked at shapes, but not at the mask.

**Fix.** Such a mask is refused like shapes without a CRS.

**Tests.** `tests/cluster/test_same_place.py`.

**Cost.** None.
