# N325: tiles that get their scale from a VRT of their list are said to have none

Found by the independent test of the later fixes to inputs and clients.

**How it showed.** Two tiles without a scale were listed, and got it from `gdal_translate -a_scale 0.01 list.vrt east.vrt`. A mosaic of that and a tile with the same scale was refused: "The tile b.tif has no scale". With one tile in the list, it is counted.

**Cause.** `pass_on_scale` (`src/raster/vrt/member_meanings.cpp`) is called only for a VRT of one member, so the scale stops at the list beneath it.

**Fix.** A list that gets its scale from a VRT is compared with the other tiles as one, and its own tiles with each other. Handing the scale down to each tile would have hidden a difference between them.

**Test.** `test_n325_*` in `tests/regressions/mosaics/test_scale_from_a_lists_vrt.py`.

**Cost.** Not timed. It changes only which tiles are compared.
