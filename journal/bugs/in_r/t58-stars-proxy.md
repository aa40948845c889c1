# T58: R counted the whole file of an indexed stars proxy

Found by a tester of the clients.

**How it showed.** `proxy[, 1:10, 1:10]` had the area of its file. Arithmetic on a proxy was ignored too.

**Cause.** terra opens a proxy's file, and overlooks what stars has put off.

**Fix.** stars reads such a proxy first.

**Tests.** `test_t58_*`.

**Cost.** That part is held in memory. The tests need the package stars.

**Attacked.** A tester tried indexes, bands and polygons; those held. A new CRS and `NA_value` were still ignored, and a crop counted masked cells and the gaps of a mosaic (L53).
