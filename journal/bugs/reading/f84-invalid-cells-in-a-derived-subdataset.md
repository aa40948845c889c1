# F84: a derived subdataset made class 0 of cells outside a valid range

Found by a tester of [E83](e83-invalid-cells-beneath-a-vrt.md).

**How it showed.** `DERIVED_SUBDATASET:AMPLITUDE:map.nc` counted such cells as class 0 if the file had no `_FillValue`, with no warning.

**Cause.** GDAL opens the file itself, so the no-data value that we set in memory is missing.

**Fix.** Such a name is refused, with the advice to name the file itself, unless 0 is no-data.

**Test.** `test_a_derived_subdataset_makes_no_class_of_invalid_cells` in `tests/cli/test_whole_sources.py`.

**Cost.** It is refused even if all its cells are valid.
