# C80: a pixel function over a resampled source counted no cell

Found by a tester of [I81](i81-slivers-beneath-a-finer-vrt.md), whose fix caused it.

**How it showed.** A VRT multiplied land cover by a coarser mask whose edge fell inside a cell. No cell was counted, with no warning. With `diff` it was refused as corrupt.

**Cause.** We divided that source into up to nine, and each became an argument of the function.

**Fix.** Only a plain mosaic is rewritten. A VRT with any other kind of band or source goes to GDAL as it is.

**Test.** `test_c80_*` in `tests/regressions/mosaics/test_tiles_off_the_grid.py`.

**Cost.** E80 is back for such VRTs, as [J80](j80-tile-beside-the-grid-of-a-pixel-function.md).

**Attacked** by a tester: some 100 VRTs with masks, alpha, several bands, lookup tables or overviews, or nested, warped, south-up or wrapping round the world, were counted with this and with the program before E80.
None that had been right was now refused or wrong. The test fails without the fix.
