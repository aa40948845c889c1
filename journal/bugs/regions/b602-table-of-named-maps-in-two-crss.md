# B602: a table of regions read shapes without a CRS in each map's own

**Found by** the independent test of the last fixes. The fix of N504 caused it, so no release has it.

**How it showed.** In Python, a dict of maps in ETRS89 and ED50, a shapely box and `region_table=True` counted other ground on the second map: 0.4 ha of a class for 4.6. Without the table, the call was refused.

**Cause.** Such maps are counted one by one, as a series. `write_region_table` compared the CRSs only among the maps of one command.

**Fix.** It compares with the first map of the series too, as `place_regions` does.

**Test.** `test_b602_` in `tests/regressions/clients/test_plain_use.py`.
