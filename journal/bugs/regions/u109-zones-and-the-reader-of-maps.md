# U109, U108: zones were not read as maps are

Found by the independent test of public reports.

**How it showed.** The gaps of a mosaic became a zone 0. Zones in netCDF, in a GeoPackage or with undeclared NaN were refused.

**Cause.** Zones had a reader of their own, for eight endings.

**Fix.** The reader of maps places them, checks them and tells which cells have data. Only the numbers of zones of more than a byte come straight from the band, since they may be more and larger than classes.

**Tests.** `test_u108_*`, `test_u109_*`, and the first two tests of tests/cli/test_every_role.py.

**Cost.** The zones are held in memory, compressed, while they are traced.
