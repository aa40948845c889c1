# O306: `trash purge` failed for its own purge

**Found by** the independent test of the operator's tools.

**How it showed.** If the connection ended between the purge and its answer, the command exited with 2, although the item was purged.

**Cause.** libcurl itself repeats a request whose kept connection closes without a byte. `ApiClient::remove` counted one try, and so did not take the 404 for its own work.

**Fix.** Each try is sent once. That holds for every deletion by the command line.

**Test.** `tests/regressions/requests/test_purge_without_an_answer.py`.

**Cost.** None.
