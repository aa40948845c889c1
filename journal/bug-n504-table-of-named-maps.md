# N504: Python refused a table of regions for a dict of maps, or for arrays

Found by the independent test of plain use.

**How it showed.** `region_table=True` on a cube, a dict or a list of arrays was refused as an output for one map, as in 7bab56d9. The manual says that one table takes all the maps of a request.

**Cause.** `local.py` counts those maps one by one, and cannot join their tables.

**Fix.** None was tried, so there is no cost yet.

**Test.** `test_n504_` in `tests/regressions/test_plain_use.py`.
