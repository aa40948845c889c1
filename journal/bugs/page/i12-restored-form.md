# I12: the page's form dropped or hid options of the job that it restored

Found by an outside reviewer of 0.2.0.

**How it showed.** A cancelled job ran again without its long reclass. A `bbox` stayed in force under "Whole map". A link could lose its
polygons.

**Cause.** Long options and the window came only from the result, which such a job lacks. The form showed only the options that it has
fields for.

**Fix.** `GET /v1/jobs/ID/request` gives the whole request. The area's editor shows and clears a `bbox`, and every other option without a
field is listed and can be removed. A link names the last job that had its polygons. Whatever cannot be restored is named, and the form
waits until the reader has settled it. A moving window now gets the form's convention too.

Three suspicions were mended with it: a submission that is tried again keeps its idempotency key; a file name without Latin letters keeps
its ending, so that its world file is found; and a GeoPackage's CRS is also read from `definition_12_063`.

**Tests.** `web/tests/run_again.spec.ts`, which runs every declared option again from a done and a cancelled job; `test_earlier_jobs.py`;
and the cases of I12.

**Cost.** One more read of the store to show a job with a long request. A failed job's long options last for `trash_expiry_seconds`.

**Second reader.** A cancelled job with radii, a bbox, groups, contrasts and a convention was restored, changed step by step and reloaded: held.
