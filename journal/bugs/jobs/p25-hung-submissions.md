# P25: two submissions that hung stopped a user's jobs with regions for good

Found by a tester of the fix of [W13](w13-hung-downloads.md).

**How it showed.** A stored set of regions was a pipe for a few seconds, and a user submitted a job on it twice. That node then answered none of that user's jobs with regions.

**Cause.** The thread was replaced, but a request keeps its user's turn until it is answered, and a user has two turns for regions.

**Fix.** A request whose call to the store hangs gets 503 after 15 s. That covers its regions, a long request, the check of an upload, and a restore from the trash. What the call writes later lies in an abandoned upload, and is collected.

**Test.** `test_p25_` in `tests/regressions/requests/test_hung_submissions.py`.

**Cost.** A call that would have returned after more than 15 s of silence must be made again. The lost thread keeps the memory that it reserved, since it does hold it.

**Second reader.** Writes of polygons and of a long request hung in a bucket for 19 s. Both got 503 after 15 s. Repeated under the same keys, before and after the late writes, they made one job each.
