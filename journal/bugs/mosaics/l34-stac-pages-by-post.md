# L34: pages of STAC items that need a POST or headers are left out

Found by a tester of the fix of [P20](p20-next-page-of-items.md).

**How it showed.** Of four pages linked by POST, Debian's build counted one, with no warning. The wheel counted two if the links had the type `application/json`. With `headers`, both counted one.
0.2.0 lost those pages too.

**Cause.** `join_stac_pages` leaves a POST to GDAL, whose version 3.6 sends a GET without the body. It sends no headers, and takes an address that it has seen before for the end.

**Fix.** We send the body and the headers ourselves. A first link that only adds to the search before it is refused, since a saved file does not hold that search.

**Tests.** `test_l34_*`, which accept no refusal.
