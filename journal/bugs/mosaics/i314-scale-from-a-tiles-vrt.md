# I314: a tile that gets its scale from a VRT is said to have none

Found by the independent test of the fixes to inputs.

**How it showed.** One of two tiles has lost its scale, and gets it back from `gdal_translate -a_scale 0.01 b.tif b.vrt`. The mosaic of both is refused: "The tile b.tif has no scale". 6f179e1d counted it.

**Cause.** `MemberMeanings::add` gets the band of the innermost file, and not what the VRT above it says.

**Fix.** A VRT of one member overrules that member's scale. It costs nothing.

**Test.** `test_i314_*` in `tests/regressions/mosaics/test_scale_from_a_tiles_vrt.py`.
