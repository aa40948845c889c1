# S103: a control node with a wrong clock failed imports from a bucket

Found by the independent test of buckets and deployment.

**How it showed.** With its clock 20 minutes behind, a node failed each import of one object within a second, and blamed the address and the credentials.

**Cause.** A source's objects were judged by the status alone. Its listings, and the store, went by S3's error code.

**Fix.** `store/s3/refusal.h` judges all of them. Only NoSuchKey and a denial can now pass for an absent side file.

**Test.** `test_s103_` in `tests/regressions/sources/test_answers_of_a_source_bucket.py`.

**Cost.** An import whose bucket keeps giving an unknown 400 waits for its deadline, and says why meanwhile.
