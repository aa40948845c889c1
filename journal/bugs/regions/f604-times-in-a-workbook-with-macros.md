# F604: a time in a workbook with macros was read as a coordinate

**Found by** the independent test of the last fixes. It was left of [C609](c609-times-as-coordinates.md).

**How it showed.** In `.xlsm`, 6 degrees that were typed as a time were read as 0.25.

**Cause.** Only `.xlsx` files were checked, but GDAL reads both.

**Fix.** Both are checked.

**Test.** `tests/regressions/regions/test_times_in_a_workbook_with_macros.py`.
