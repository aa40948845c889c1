# H601: warm queries are refused while the store's folder is away

Found by the independent test of the cluster.

**How it showed.** The store was a folder, and was renamed for 90 s. Of 1,074 queries on warm maps, 1,072 got 503 with "No workers are alive", although all workers ran. With a bucket, such queries go on.

**Cause.** A worker whose folder is gone leaves, so that others do its work. Queries then find no cores.

**Fix, in part.** The 503 now says what is wrong with the store, if the control node has lost it too.

**What is left.** The queries still fail. A worker that stayed would also be given jobs' tasks and cold reads, and would fail those where only its own mount is gone.
It needs a third state, in which it takes only queries from its cache. That changes the workers' protocol, and was not tried.

**Tests.** `tests/regressions/test_queries_without_the_folder.py`. The one with the mark `control` shows the message.

**Cost.** None.
