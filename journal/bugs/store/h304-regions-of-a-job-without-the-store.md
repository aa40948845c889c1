# H304: while the store is away, a warm query on `job:ID` fails

Found by the independent test of the promises. It is the part of H103 that was not mended, and breaks promise 32.

**How it showed.** A node answered a query with `"regions": "job:ID"`. With the bucket away, the same query got 503. With the set's own name it was answered.

**Cause.** `read_earlier_regions` fetches the job's regions from the store for every query, and nothing keeps them.

**Fix.** The node keeps those objects in its cache of sets' texts. Those of a failed or an expired job may be gone, so they are still read each time, and all nodes answer alike.

**Test.** `test_h304_` in `tests/regressions/jobs/test_warm_queries_without_the_store.py`.

**Cost.** Those objects take room from other sets in that cache. That was not measured.
