# S105, S209, S206: keys that are still valid stop serving while their renewal fails

Found by the independent test of buckets and deployment.

**How it showed.** An import from a bucket that the keys may not list fails at its deadline, once the `credential_process` has begun to fail. Keys without an expiry fare the same (S209).

**Cause.** Such a bucket answers 403 for each absent side file. That leads to a search for fresh keys, whose error takes the place of the answer.

**Fix.** We let the server's answer stand while the keys' stated expiry had not come, and took that back. The independent test of the store's fixes showed that a short 403 then failed an import (S206), and a side file that was really withheld could pass for absent. Now a 403 to a read stands only if the same keys read another object just before and just after it. That is the last one that the process has read from the bucket, which is usually the map.

**Test.** `test_s105_` and `test_s209_`. `test_s206_` in `tests/regressions/sources/test_keys_and_names_of_a_source.py` guards against that first attempt.

**Cost.** Three more requests for each such 403, while renewal fails.
