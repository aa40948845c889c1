# K14: answers through /vsicurl/ were not checked

Found by an outside reviewer of 0.2.0.

**How it showed.** Ranges that were shifted, and said so, gave 43,152 cells of class 0. Answers with another ETag gave a mixture.

**Cause.** GDAL's client shows us nothing of each answer.

**Fix.** A `/vsicurl/` file is now read as a plain URL is, but each request goes through `CPLHTTPFetchEx`, which has the user's `GDAL_HTTP_*` settings.
GDAL is given each VRT with our prefix before the names of its remote members, so that holds at any depth. Requests for the other prefixes carry `If-Match`,
beside the user's own headers.

**What failed.** Headers that are separated by line ends broke the request in GDAL 3.6. They are now separated by commas. The option `HEADERS` takes no commas there, so they go in a setting of the thread.

**Left over.** The answers of `/vsis3/` and its kin could not be seen. That was [V1](v1-range-from-a-bucket.md), whose fix replaced `If-Match`.

**Tests.** `test_answers_are_checked_beneath_a_warp` and `test_vsicurl_has_gdals_settings` in `tests/cli/test_web_sources.py`.

**Cost.** A `/vsicurl/` file no longer shares GDAL's cache of ranges between threads, and a redirect is followed for each request.

**Second reader.** Compared some 65 remote sources and settings with 0.2.0. GeoPackage, ENVI and EHdr no longer opened (F1), a redirect's own ETag hid
a change (F2), and archives depended on the home page (F3).

**Mended since.** It had caused three bugs, whose tests are in `tests/regressions/sources/test_more_sources.py`. F1: a 404 stayed as GDAL's last
error, so GDAL tried no further driver, and a GeoPackage or an ENVI file was refused; the error state is now put back. F2: a redirect's own ETag was taken for
the file's, which gave a mixture; only the last answer's headers now count. F3: the check of an archive asked for the server's home page, and failed if that was
long; it now asks only for names of archives, and a long page is a page.

**Second reader.** Tried F1 with nine formats and F3 with five names of archives, and all were read. Other orders of headers misled the fix of F2 (E3, E4).
