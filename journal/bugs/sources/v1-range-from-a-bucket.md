# V1: the range of an answer from a bucket was not checked

Found by the builder of [K14](k14-vsicurl-answers.md), of which it is the rest.

**How it showed.** A stand-in for S3 shifted each range by 100 bytes, and said so. `run s3://bucket/map.tif` then counted 43,152 cells of class 0.
On Azure with an account's key, a file that changed for a while gave a mixture.

**Cause.** GDAL's clients for clouds show their caller nothing of each answer. We sent `If-Match`, which covers only the version, and not on Azure.

**Fix.** GDAL can pass curl's trace to its error handler. `raster/files/http_watch.h` reads each request and answer there, for every prefix, and
`cloud_request.h` compares the range and the version. A wrong answer empties GDAL's cache, and voids the reads that other threads made meanwhile.
The same watch ends [E2](e2-broken-listing.md) and [E4](e4-redirects-etag.md). `If-Match` is gone. A GDAL that gave no trace would be refused.

A driver may also name a remote file by itself, past our file system. Those answers are watched as well, and a wrong one is an error.

A `_streaming` client works on a thread that we cannot watch, so such a name is read in ranges. If its server has none, the file is fetched once into `TMPDIR`.

**What we did not do.** Reading through `VSIGetSignedURL` would have changed how each request is signed, and not every kind of credential can sign a URL.

**Tests.** `test_v1_*` in `tests/regressions/sources/test_remote_maps.py`, and `tests/cli/test_cloud_sources.py` for ten prefixes with both GDALs. The servers are stand-ins.

**Cost.** GDAL's own log is switched off, since the trace holds credentials. A streamed file without ranges needs room on the disk.

**Second reader.** Tried eleven kinds of bad answer on seven prefixes, with both GDALs. Only the body of a 426 became cells (F24). A streamed file with ranges but no version is now refused.
