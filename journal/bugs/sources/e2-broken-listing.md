# E2: a listing that a proxy broke off was taken for the whole set of tiles

Found by a tester of the fixes.

**How it showed.** A server gave two keys to a page, and its third page was an error in plain text or JSON, or HTML with status 200. Four of five tiles were counted.

**Cause.** GDAL ends a listing in silence. The fix of [L13](l13-short-pages.md) knew a failed page only by its first character.

**Fix.** We now [see each answer](v1-range-from-a-bucket.md). Each page must have come as its protocol's document, and the last must promise no more
(`raster/tiles/listing_pages.cpp`). Swift's pages promise nothing, so the second listing stays.

**Tests.** `test_e2_*` in `tests/regressions/sources/test_source_corners.py`, and `test_a_listing_has_all_its_pages` in `tests/cli/test_cloud_sources.py` for S3, Google and Azure.

**Cost.** A listing's pages stay in memory until it ends: some 30 MB for 100,000 tiles.

**Second reader.** A last page that was cut, empty, dropped, a 204, a 304 or an error in XML was refused, with both GDALs. A sound listing of 3,000 keys was counted.
