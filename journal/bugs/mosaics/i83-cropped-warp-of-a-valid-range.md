# I83: a warped VRT is refused for invalid cells that it does not show

Found by a tester of [E83](../reading/e83-invalid-cells-beneath-a-vrt.md), whose fix caused it.

**How it shows.** A netCDF file has cells outside its valid range, and no `_FillValue`. `gdalwarp -te` crops it to a part without such cells, and that VRT is refused.

**Cause.** A warped VRT does not state which part of its source it uses, so all of it is checked.

**Why it stayed open in 0.3.0.** No fix was tried. It would have to carry the VRT's bounds back into the source. E83's wrong answer was worse than this refusal, so its fix stays.

**Fix.** A warp within one CRS states two geotransforms, which give the part of its source exactly. Only that part of any member is checked now. A warp to another CRS, or by a method that mixes cells, is still judged by its whole source.

**Tests.** `test_i83_` in `tests/regressions/reading/test_cropped_warp_of_a_valid_range.py`. The remedies are in `test_cells_outside_a_valid_range_*` in `tests/cli/test_mosaics.py`.

**Cost.** None: less of the source is read than before.

A warp to another CRS is [R305](../reading/r305-warp-of-valid-cells.md).
