# K23: the page could not run a job again that had radii, or cut polygons

Found by an outside reviewer of 0.2.0.

**How it showed.** "With --radii each feature must be one point", and "The region 'Canada' has an invalid polygon".

**Cause.** The page submitted the outlines that are made for drawing.

**Fix.** `"regions": "job:ID"` takes an earlier job's stored regions, whether it is pending, done or failed. They are in cells, so a map on
another grid is refused.

**Tests.** `test_earlier_jobs.py`, `web/tests/run_again.spec.ts`, and the cases of K23.

**Cost.** A link with polygons no longer works on a map that was replaced by one on another grid; it asks for the file.

**Second reader.** Polygons and buffers of a job with a small window gave the same as their file in other windows, on another map of that grid and for a density. A shifted map was refused.
