# C601: a comment in an .ods became part of its cell

Found by the independent test of the clients.

**How it showed.** A legend from LibreOffice had a comment on the cell "No data". That class was counted, so forest was 37.5% and not 50%. A comment on the title `name` lost the names of sites. 7bab56d9 has it too.

**Cause.** The driver of GDAL 3.6 takes every paragraph in a cell, also those of a comment. Our own reader skips them, but ran only where the driver is missing, as in the wheel.

**Fix.** Our reader takes every `.ods`.

**Test.** `test_c601_` in `tests/cli/test_workbooks.py`.

**Cost.** None is known.
