# T81: in R, a changed map in kilometres had areas a million times too small

Found by a tester of the clients.

**How it showed.** A netCDF file with coordinates in km and a CRS in metres gave 22.5 ha for a class. After `NAflag(x) <- 11`, or with a window, it gave 0.0000225 ha.

**Cause.** The program converts such coordinates, and terra does not. A changed `SpatRaster` goes by a copy, which had terra's extent.

**Fix.** The copy's extent is scaled by what the program says of the file's cells, unless the user has set another extent, or a CRS in another unit ([C82](c82-kilometres-and-a-new-crs.md)).

**Test.** `test_t81_` in `tests/regressions/in_r/test_r_objects.py`.

**Cost.** One more copy of such a map.

**Attacked** by a tester: a no-data value, a window and a mended extent gave the right areas, whichever way the rows run.
But they are still a million times too small after `crs<-` with the same CRS, and for a map that terra or stars holds in memory, as after `crop()` (C82).
