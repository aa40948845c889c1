# N504: Python refused a table of regions for a dict of maps, or for arrays

Found by the independent test of plain use.

**How it showed.** `region_table=True` on a cube, a dict or a list of arrays was refused as an output for one map, as in 7bab56d9. The manual says that one table takes all the maps of a request.

**Cause.** `local.py` counts those maps one by one, and cannot join their tables.

**Fix.** It joins their tables, in CSV or Parquet, and writes each map's name into `layer`. Giving all arrays to the program at once was rejected: each has flags of its own, and all would be on the disk together.

**Cost.** The table is written twice, and the regions are placed once for each map.

**Test.** `test_n504_` in `tests/regressions/clients/test_plain_use.py` and `tests/cli/test_parquet.py`.
