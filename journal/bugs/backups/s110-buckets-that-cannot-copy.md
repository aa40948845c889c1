# S110: on a Ceph that encrypts, jobs with regions failed, and a restored cluster lost its trash

Found by the independent test of buckets and deployment.

**How it showed.** Such a Ceph answers 501 to each CopyObject. Jobs with polygons and `import --from` failed at their deadline. After a take-over, `trash restore` got 503 until the item's time was over.

**Cause.** `S3Store::copy` had no other way, and took the answer for an outage.

**Fix.** A copy that fails for any reason is made by reading and writing. Doing so only after 501 would have left out servers that say 400, 403 or 405, or 200 with an error. If the store is really in trouble, the read fails and says why.

**Test.** `test_s110_` in `tests/regressions/store/test_copies_in_a_bucket.py`: on a real Ceph that encrypts, and with those other answers.

**Cost.** None where the bucket can copy. Elsewhere, one refused request for each object, and its bytes pass through the node. In an outage, a copy fails one call later.
