# Z78: in R, a harmless change to a south-up map mirrored its `window`

Found by a tester of X70.

**How it showed.** Once a no-data value was set on such a `SpatRaster`, the same `window` had the cells of its mirror image, with no warning.

**Cause.** The unchanged map goes by its file, whose first row is in the south. A changed one is written north up.

**Fix.** The window is mirrored for that copy.

**Test.** `test_z78_` in `tests/regressions/in_python/test_changed_objects.py`, tried with terra 1.7.3.

**Cost.** Such a call gives other numbers than before.

**Left as it is.** The rows in its results, the squares of a `grid`, and an import of such a map follow the copy, and begin in the north. So does a map that terra has computed, which names no file.

**Attacked.** It held for a new no-data value and a new CRS, on south-up GeoTIFFs, a netCDF file and a TIFF without coordinates.
