# W22: one odd answer to a job's last write failed the job

Suspected by an outside reviewer of 0.2.0.

**How it showed.** A bucket that once answered the write of a manifest or a result with 404 `NoSuchKey` failed the job. We know no server that does. 400, 403 and 409 were waited out.

**Cause.** A job's last steps wait out an outage, but end at the first other error. This was the only answer to a write that was no outage.

**Fix.** It is one now, as it already was in a folder. The other errors of those steps are still final. They say that the job is too large, or that its source has changed, which a second try might miss.

**Test.** `test_w22_` in `tests/regressions/store/test_store_errors.py`.

**Cost.** None.

**Second reader.** A bucket gave that answer twice each to the writes of a pack, a manifest, polygons and a result. The import and the job both ended well.
