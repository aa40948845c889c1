# S105: keys that were still valid stopped serving while their renewal failed

Found by the independent test of buckets and deployment.

**How it showed.** An import from a bucket that the keys may not list failed at its deadline, once the `credential_process` had begun to fail.

**Cause.** Such a bucket answers 403 for each absent side file. That led to a search for fresh keys, whose error took the place of the answer.

**Fix.** The server's answer stands, if it does not call the keys bad and their stated expiry has not come.

**Test.** `test_s105_` in `tests/regressions/test_answers_of_a_source_bucket.py`.

**Cost.** None.
