# T57: later pages of STAC items were lost in three more cases

Found by a tester of the clients.

**How it showed.** That took a `NaN` in the first page, a method in lower case, or a server that keeps the place itself and repeats its link.

**Cause.** Our parser was stricter than GDAL's, and a repeated request was taken for the end.

**Fix.** `NaN` is accepted, and other bad JSON with such a link is refused. The method may be in any case. Only a page that comes again ends a circle.

**Tests.** `test_t57_*`.

**Cost.** A page that links to itself is fetched twice.

**Attacked.** A tester served a last page that links to itself and whose items vary. It was fetched without end (L56).
