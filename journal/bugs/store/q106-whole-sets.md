# Q106, H103: while the store was away, a query on a whole stored set failed

Found by the independent tests of queries, and under load and faults.

**How it showed.** With the bucket away, a warm query got 503 if it named a set as its regions, edits or barriers. A pick from the same set was answered.

**Cause.** A node kept a set only for picks, and read it again for every other use.

**Fix.** It keeps sets' texts, and paged sets that were read whole, by their upload's id. [H304](h304-regions-of-a-job-without-the-store.md) did the same for `job:ID`.

**Cost.** Two more caches of 128 MiB on a control node.

**Test.** `test_q106_` in `tests/regressions/jobs/test_what_queries_rely_on.py`. It has no paged set.
