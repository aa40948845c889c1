# I311: a VRT that drops its member's mask counts the masked cells as class 0

Found by the independent test of the fixes to inputs.

**How it showed.** `gdalbuildvrt -separate -tr 60 60` of a GeoTIFF with a mask band, and `gdal_translate -b 1 -tr 60 60` of one with an alpha band, count its inland gaps as class 0 (GDAL 3.6.2). So does such a VRT whose member got its no-data value later. 6f179e1d refused all three. The first two do the same without `-tr`, or with a no-data value of their own, and did so in 6f179e1d too.

**Cause.** `fills_its_place` (src/raster/vrt/computed_vrt.cpp) asks the member whether it marks gaps only beneath a warp. Otherwise it goes by the VRT's `NODATA` and `UseMaskBand`, which those commands leave out. A list of tiles goes by `UseMaskBand` too.

**Fix.** In a list, a tile's mask now always holds. A computed VRT is refused if a cell that its member masks would count, or one that holds a no-data value of which the VRT knows nothing.

**Cost.** Such a member is read once more. `gdal_translate -mask none` to a VRT no longer unmasked a file, until [I230](../reading/i230-mask-none.md).

**Test.** `test_i311_*` in `tests/regressions/mosaics/test_masks_beneath_a_vrt.py`.
