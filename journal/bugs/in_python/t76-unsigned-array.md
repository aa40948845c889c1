# T76: Python ignored `_Unsigned` on an array that was not decoded

Found by a tester of the clients. Version 0.2.0 has it too.

**How it showed.** ESA CCI opened with `mask_and_scale=False` had the class -66 for 190, with no warning, so its legend missed it. The file's path gave 190.

**Cause.** `from_xarray.py` heeded the other undecoded attributes, but not this one.

**Fix.** If the array still has its file's type, its cells, fill value and valid range get the declared sign. An array that was computed from it is refused if it has negative classes.

**Test.** `test_t76_` in `tests/regressions/reading/test_signs_and_nulls.py`.

**Cost.** One copy of the cells. A reclass of such an array must now name 190, and not -66.

**Attacked.** A tester tried about 30 arrays and files. The finder's case held, but a GeoTIFF that had only inherited the attribute got wrong classes, and a negative `nodata` matched nothing (Q70).
