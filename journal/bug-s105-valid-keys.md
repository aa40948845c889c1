# S105, S209, S206: keys that are still valid stop serving while their renewal fails

Found by the independent test of buckets and deployment. **It is open**.

**How it showed.** An import from a bucket that the keys may not list fails at its deadline, once the `credential_process` has begun to fail. Keys without an expiry fare the same (S209).

**Cause.** Such a bucket answers 403 for each absent side file. That leads to a search for fresh keys, whose error takes the place of the answer.

**Fix.** We let the server's answer stand while the keys' stated expiry had not come, and took that back. The independent test of the store's fixes showed that a short 403 then failed an import (S206), and a side file that was really withheld could pass for absent. A 403 should stand only for a side file, and only if the same keys can read the map just then.

**Test.** `test_s105_` and `test_s209_` are expected to fail. `test_s206_` in `tests/regressions/test_keys_and_names_of_a_source.py` guards against that first attempt.

**Cost.** None.
