# B604: without pyarrow, Python read the layers of a table of regions as numbers

**Found by** the independent test of the last fixes.

**How it showed.** The maps `2020.1` and `2020.10` became one layer.

**Cause.** `read_csv` left the type of that column to pandas.

**Fix.** It is text, as it is with pyarrow.

**Cost.** Without pyarrow, a year must now be compared with `"1985"`, and not with `1985`.

**Test.** `test_b604_` in `tests/regressions/clients/test_plain_use.py`.
