# I81, I82: a finer VRT showed the slivers that resampled tiles leave of a cell

Found by comparing random VRTs with NumPy, for [F81](f81-seam-at-a-narrow-gap.md).

**How it showed.** `gdalbuildvrt -tr` resampled tiles, and a second VRT doubled its size. Tiles that touch got a seam (I81, caused by [E80](e80-tile-beside-the-grid-of-a-vrt.md)).
Without a no-data value, the seam counted as class 0. So did a sliver at the mosaic's edge (I82, which is older). There was no warning.

**Cause.** A resampled tile could start or end inside a cell. GDAL fills that cell, but when it reads at a finer size it fills only the part that is covered.

**Fix.** Such a cell becomes a tile of its own, taken from the nearest cell of the source. So every tile fills whole cells, and the rest of it is sampled as before.

**Test.** `test_i81_*` and `test_i82_*` in `tests/regressions/mosaics/test_tiles_off_the_grid.py`.

**Cost.** GDAL sees up to nine sources in place of one such tile.

**What failed.** Leaving shared edges as they were closed the seams, but not the slivers at the edge.

**Attacked** by a tester: of 427 random VRTs of overlapping, resampled tiles, 11 differed from NumPy's nearest neighbours. Eight had a gap of less than half a cell, and three an edge within 0.001 of a cell's middle.
But the further sources became further arguments of a pixel function, so a product of two maps had no cells (C80).
