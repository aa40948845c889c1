# C609: a time in a workbook was read as a coordinate

A [lead](../../breaking-the-last-fixes-of-clients.md) from the independent test of the clients.

**How it showed.** In `.xlsx`, degrees that are typed as a time, to show as 9°43'48", were read as a 24th of that. The wheel also read a date as its number of days.

**Cause.** Such a cell stores days, which only its format tells. Our reader ignored formats, and GDAL's knows only some.

**Fix.** Whichever reads the sites, ours first reads the sheet with its formats, and refuses a date or a time in a column of coordinates. Other columns are read as before.

**Cost.** A workbook of sites is read twice. That was not timed.

**Test.** `test_c609_` in `tests/cli/test_workbooks.py`.
