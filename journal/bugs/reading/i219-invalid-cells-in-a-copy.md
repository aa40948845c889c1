# I219: the advised copy of a netCDF map counted invalid cells

Found by the author of the earlier fix, as a case that it left out.

**How it showed.** After the command that [a refusal advises](i201-limits-in-real-units.md), cells outside the valid range, or with the `missing_value`, were counted. And a real value that equalled the stored no-data value was left out.

**Cause.** `gdal_translate` keeps one no-data value, as it is stored, and no valid range.

**Fix.** For such a band the command goes on with `gdal_calc.py`, which blanks those cells. Real values get NaN for no-data. An imported map has no record of the range, so its message sends the user to the source for the command.

**What else was tried.** A range in the copy's metadata would need one step only, but would go stale in files that are computed from it. `gdal_calc.py` empties a file that is both its input and its output.

**Tests.** tests/cli/test_advised_copies.py.

**Cost.** Such a copy holds floats, and needs GDAL's Python tools.
