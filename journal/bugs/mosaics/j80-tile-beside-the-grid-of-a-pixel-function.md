# J80: a source beside the grid of a pixel function gains a row and a column

What is left of [E80](e80-tile-beside-the-grid-of-a-vrt.md). Version 0.2.0 did the same.

**How it shows.** A VRT sums three tiles, of which one is shifted by a third of a cell. More cells are counted than they have, with no warning.

**Cause.** GDAL fills every cell that a source touches. We move sources to whole cells only in a plain mosaic.

**What failed.** Treating such sources as tiles changed the function's arguments, and the whole map was lost ([C80](c80-arguments-of-a-pixel-function.md)). That was worse, so it was undone.

A tester saw the same with the wheel's GDAL for a `NoDataFromMaskSource`, which is not moved either: 310 cells for 300.

**Settled** by [one rule for mosaics](../../mosaics.md). Such a VRT is refused, as is any whose tiles are off each other's grid.

**Test.** `test_j80_*` in `tests/regressions/mosaics/test_tiles_off_the_grid.py`.

**Cost.** That refusal: such tiles must first be put on one grid. The check was not timed.
