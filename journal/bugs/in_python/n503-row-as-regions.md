# N503: a row of a GeoDataFrame as regions raised AttributeError

Found by the independent test of plain use.

**How it showed.** `regions=parks.iloc[0]` raised an exception that is no `patchcensus.Error`, as in 7bab56d9.

**Cause.** `Regions._features` takes anything with a `geometry` and no columns for a GeoSeries.

**Fix.** Regions now have the check of edits and barriers, which asks for geopandas's own types. So a named tuple and a plain DataFrame are refused too. A row has no CRS, so counting it would be a guess.

**Cost.** None.

**Test.** `test_n503_` in `tests/regressions/clients/test_plain_use.py`.
