# What a cluster at rest pays its bucket

At $5 for a million puts or listings and $0.40 for a million reads, an idle cluster of three control nodes spent $40 to $190 a month, and $1,870 while it kept 11,000 results.
The target was $10, which is 46 listings a minute.

| Cause | Puts and listings a minute, by count | Change |
|---|--:|---|
| A node published how far the marks had come, and that write called for new marks, for ever. | about 650 | The clock, heartbeats and that record need no marks. A node also leaves the publishing to the one that made the change, for 2 s. |
| The collector listed every result in each sweep. | up to 4,000 on each node | A folder with nothing dead is settled until its record is due. |
| Each node listed the marks every second. | 180 | Every tenth second, while it has hardly any requests and every member answers. |
| Each round of the collector had a proof, and listed all results by the thousand. | 35, and 300 more for 100,000 results | While no live record changes, a round goes by the last listing, for up to an hour. |

`bench/durable_jobs.py rest --kept 300` counted the calls of two minutes, once for each version, on a busy machine. They came to **$397 a month for 0.3.0, and $7.36 now,** and the cluster used 0.39 and 0.28 cores.
The hourly round adds $0.22. With 100,000 results, which were not tried, it would add $1.30.

## What was weighed

- **An index of results by age in the ledger** would be one more write for each job, and the ledgers of earlier releases lack it. A node's memory is enough, at the cost of one listing for each result after a restart.
- **Never visiting a settled folder** would keep what a paused worker writes late until the result expires. So each listing is followed by eight such visits, in turn.
- **No listing of the marks at rest** would let a former ledger go on answering reads. Nothing is confirmed on these listings, so ten seconds cost only that much more time.
- **Less polling of etcd** was not built. A node makes about 17 calls a second at rest. The five that watch its member guard the ceiling on terms, and the four that watch its size time the members' turns at defragmenting.
