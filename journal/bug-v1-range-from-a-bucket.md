# V1: the range of an answer from a bucket is not checked (open)

Found by the builder of [K14](bug-k14-vsicurl-answers.md), of which it is the rest.

**How it shows.** A stand-in for S3 shifts each range by 100 bytes, and says so. `run s3://bucket/map.tif` then counts 43,152 cells of class 0.

**Cause.** GDAL's clients for clouds show us nothing of each answer. `If-Match` covers the version, but not the range. On Azure with an account's key it is not sent either.

**A fix that is left to try.** Read through `VSIGetSignedURL` and `call_through_gdal`, and sign again for each request. It was not built. It would change every read from
a cloud, and needs trials against real ones: for regions, credentials that expire, and buckets where the requester pays.

**Test.** `test_v1_*` in `tests/regressions/test_remote_maps.py`, which is expected to fail.
