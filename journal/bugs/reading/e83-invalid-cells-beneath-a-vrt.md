# E83: in a VRT, cells outside a netCDF file's valid range counted as class 0

Found while reading the manual for wrong answers that it excuses.

**How it showed.** A VRT of a netCDF file that has a `valid_range` but no `_FillValue` counted the cells outside that range as class 0. There was only a warning, which sound files got too.

**Cause.** GDAL reads such a cell as the no-data value, or as 0 if there is none. For a file that is named directly we set a value in memory, but a VRT opens its members itself.

**Fix.** The part of such a member that the VRT uses is read once. If it has such a cell, the VRT is refused, unless 0 is no-data there.

**Test.** `test_cells_outside_the_valid_range_are_no_data` in `tests/cli/test_whole_sources.py`, which used to ask for the warning, and the test after it.

**Cost.** Such a member is read twice.

**Attacked** by a tester: over 20 kinds of VRT, among them warped, nested, scaled and derived ones, were refused or counted rightly. A warp of only a valid part is refused too. A name that begins with `DERIVED_SUBDATASET:` still made class 0 of such cells (F84).
