# S104: a 400 that means "try again" failed an import

Found by the independent test of buckets and deployment.

**How it showed.** A few seconds of 400 ThrottlingException or RequestTimeout failed an import at once.

**Cause.** A source's objects were judged by the status alone. Its listings, and the store, went by S3's error code.

**Fix.** `store/s3/refusal.h` judges all of them. Only NoSuchKey and a denial can now pass for an absent side file.

**Test.** `test_s104_` in `tests/regressions/sources/test_answers_of_a_source_bucket.py`.

**Cost.** An import whose bucket keeps giving an unknown 400 waits for its deadline, and says why meanwhile.
