# L4: the page took a file's CRS for another, and missed a GeoPackage's edits

Found by a tester of the clients.

**How it showed.** Polygons in a CRS with heights had no cells. A CRS that was given by its `code` was taken for WGS 84. A GeoPackage that was open in an editor
gave its old polygons.

**Cause.** The page and the API took the last number of a CRS's name, which is that of the heights. The page knew only a `crs` with a `name`. And SQLite may
keep saved edits in a `-wal` file, which the browser never sees.

**Fix.** The first part of a compound CRS is used. The page reads `code` and `urn` too, and refuses any other form. It refuses a GeoPackage whose header says
that it uses a log.

**Tests.** `test_l4_*` in `tests/regressions/page/test_page_region_files.py`.

**Cost.** A GeoPackage that was left in that mode must be exported again for the page, even if its log is empty. Nothing in the file tells the two apart.

**Second reader.** A GeoPackage with a compound CRS and GeoJSON in EPSG:4979 gave the command line's regions.
