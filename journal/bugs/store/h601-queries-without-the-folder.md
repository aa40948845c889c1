# H601: warm queries were refused while the store's folder was away

Found by the independent test of the cluster.

**How it showed.** The store was a folder, and was renamed for 90 s. Of 1,074 queries on warm maps, 1,072 got 503 with "No workers are alive", although all workers ran. With a bucket, such queries go on.

**Cause.** A worker whose folder is gone leaves, so that others do its work. Queries then found no cores.

**Fix.** Such a worker still leaves, but says that it takes queries. A control node counts it only while its own folder is away too.
A query writes nothing, and whatever it reads has a checksum, so it needs no proof of the store.

| Option | Why, or why not |
|---|---|
| The worker stays, as it does without a bucket | Where only its own mount is gone, it would fail a share of all jobs' tasks and cold reads for as long as that lasts. Not built. |
| The driver keeps such workers while it hears no other | Workers notice one by one, so all but the last would be dropped, and their pools reshuffled. Not built. |
| **The control node goes by its own mount** | One lost mount changes nothing. The worker waits 750 ms before it leaves, so that the control node knows by then. |

**What is left.** If all workers lose the folder and a control node keeps it, that node still answers 503. So does every node while another folder lies in the store's place.
A worker keeps a folder's indexes but not its cells, so only the queries that indexes and its memory can answer go on. The others get 503 at their deadline.

**Tests.** `tests/regressions/jobs/test_queries_without_the_folder.py`.

**Cost.** A worker that has lost its mount fails tasks for 750 ms longer. They are tried again elsewhere.
