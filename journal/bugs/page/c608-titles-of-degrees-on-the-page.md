# C608: the page took `x` and `y` where the command line takes `Lon_DD` and `Lat_DD`

A [lead](../../breaking-the-last-fixes-of-clients.md) from the independent test of the clients.

**How it showed.** A table with both pairs of columns gave other buffers on the page than on the command line.

**Cause.** The page knew fewer titles for degrees, and did not ignore their punctuation.

**Fix.** It has the titles of `site_table.cpp`.

**Cost.** A table with both `lon` and `Lon_DD` is now refused on the page too.

**Test.** "C608" in `web/tests/site_tables.spec.ts`.
