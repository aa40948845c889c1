# F82: a coarsened map of odd width was refused beneath another VRT

Found by a tester of [E80](e80-tile-beside-the-grid-of-a-vrt.md), whose fix caused it.

**How it showed.** `gdalbuildvrt -tr 60 60` of a map of 101 columns of 30 m, without a no-data value, was resampled by a second VRT. That was refused for its gaps.

**Cause.** `gdalbuildvrt` rounds 50.5 columns up, and we rounded the tile's end down.

**Fix.** If the tiles start at the VRT's edge, a resampled tile keeps a last cell of which it covers half. What is left is [I80](i80-aligned-vrt-beneath-another.md).

**Test.** `test_f82_*` in `tests/regressions/mosaics/test_tiles_off_the_grid.py`.

**Cost.** None.

**What failed.** By itself, this let the other half of that cell count as class 0 beneath a finer VRT ([I82](i81-slivers-beneath-a-finer-vrt.md)).

**Attacked** by a tester: 290 random VRTs of resampled tiles, most of them beneath a second VRT, were compared with the program before E80. There was no new refusal.
