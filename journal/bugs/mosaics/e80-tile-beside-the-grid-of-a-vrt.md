# E80: a tile beside the grid of a user's VRT gained a row and a column

What was left of [Y54](y54-tile-beside-the-grid.md), which had excused it as what GDAL shows.

**How it showed.** `gdalbuildvrt` joined three tiles of 10 x 10 cells, of which one was shifted by 10 m. The census counted more than their 300 cells, with no warning. A coarser tile gained cells too.

**Cause.** GDAL fills every cell that a member touches, and repeats cells to do so. Those cells are made up.

**Fix.** GDAL gets every VRT's text from us. If a tile there starts or ends inside a cell, the tiles move to the nearest whole cells, as those of an index do, and so do their masks.
A tile that the VRT resamples stays in place, and loses only the cells whose middle it does not cover. No file is refused for it.

**Test.** `test_e80_*` in `tests/regressions/mosaics/test_tiles_off_the_grid.py`. By hand, 300 random VRTs of shifted, overlapping, coarser and cropped tiles were compared with nearest neighbours from NumPy. 280 differed before, and none does now.

**Cost.** The census of such a VRT is no longer that of the copy which `gdal_translate` makes of it, since the copy has the repeated cells.
Tiles that are half a cell apart or more may now have a gap of one cell between them, where GDAL had closed it.

**What failed.** At first, a sliver that the VRT's bounds had left of a tile still filled a column.

**Attacked.** It caused seams ([F81](f81-seam-at-a-narrow-gap.md), [I81](i81-slivers-beneath-a-finer-vrt.md)) and refusals ([F82](f82-last-cell-of-a-coarser-vrt.md), [I80](i80-aligned-vrt-beneath-another.md)).

**Attacked** by a tester: 200 random VRTs, shifted, resampled, nested, cropped and warped, were compared with NumPy. An import, a cluster, Python and R each counted the 300 cells of the first case.
But tiles whose cell size is rounded to 0.008333° got a seam that they had not had (F81). And a coarsened map of odd width got a gap at its edge, for which a VRT above it was refused (F82).
