# C403: In R's trend, a year of only background was a gap, or vanished

**Found by** the independent test of the page and QGIS.

**How it showed.** Forest, town and forest again, with the town as background, gave 100 and 100 for `pland`. With `np` too, it gave 100, NA and 100.

**Cause.** A trend is made from the table. That had no row for any class in such a year, just as in a year without data.

**Fix.** A layer without any class gets the rows of the other layers' classes. Amounts are 0 where it has background, and all else is NA.

**Other ways.** An attribute of the table would go stale when the user renames its layers, as the guide does.

**Test.** `test_c403_` in `tests/regressions/in_r/test_tables_in_r.py`.

**Cost.** For such a layer, R's table has rows that the program's CSV lacks. Not timed.
