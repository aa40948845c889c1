# I312: the advised copy of a VRT of netCDF tiles counts invalid cells, or loses valid ones

Found by the independent test of the fixes to inputs.

**How it showed.** A netCDF file with a scale is listed by `gdalbuildvrt`, and `--reclass 0.5..=1,*=0` is refused with a command. The list itself is read rightly. But with a `missing_value` beside the `_FillValue`, or a lone `valid_max`, the copy has 6,112 cells of class 1 for 4,048. With a `valid_range` in real units, it has 2,048 cells in all for 7,936. The command for the netCDF file itself is right.

**Cause.** `copy_command` (src/raster/copy_advice.cpp) takes the limits and markers from the band that was named. For a list, the reader takes them from each tile.

**Fix.** For a list of other files than GeoTIFFs, no copy of the list is advised. If it shows one file unchanged, the message has that file's command. Otherwise it sends the user to each file.

**Cost.** More steps for the user of such a mosaic.

**Test.** `test_i312_*` in `tests/regressions/reading/test_advised_copies_of_lists.py`.
