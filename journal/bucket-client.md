# The bucket's client

**The problem.** In 0.4.0 each read of a bucket blocked a thread beside its caller, and was retried on its own. The atlas's places of up to 10 km waited 1.25 s at the 99th percentile,
and a throttled bucket got more than three times the calls that it allowed.

[The timelines](slow-queries.md) showed two causes of that tail. Rounds such as `read cells` took 1.9 s, since a slow read was seldom sent again: the budget of one call in 20 began empty,
and reads that were only a little late used it up. And some tasks began a second late.

Reads now share one pool of connections and one policy. **The atlas's p99 falls from 1.25 to 0.32 s by that alone.**

## The design

| Part | What it does |
|---|---|
| `net/http_pool.h` | libcurl's multi interface on epoll. A thread has at most 64 MiB or 512 requests in flight. A further one starts at 16 MiB, up to one for each two cores and eight in all. Connections resume TLS sessions and spread over a name's addresses. |
| `store/s3/calls.h` | The caller signs, watches, repeats and retries its whole batch on its own thread. A second repeat takes a new connection. |
| `store/s3/read_policy.h` | The pace, a threshold of slowness for each of three sizes, and the budgets of repeats and retries. |

Writes and listings still block a thread each, and share only the budget of retries. A refusal that names a region, or asks for new keys, is followed up on the caller's thread, so that this logic exists once.
A busy bucket does not open the circuit breaker. The reads by which a node finds out where it is are never paced.

| Option | Why, or why not |
|---|---|
| Each caller drives a multi handle of its own | It needs no hand-over between threads. But libcurl cannot share connections between threads, so 32 waiting tasks of 40 reads would keep 1,280 for each core. Not built. |
| Halve the reads in flight at each SlowDown | Refusals come back at once, so that hardly limits their rate. And a bucket that refuses a fifth by chance would bring a node to a halt. Not built. |
| Send at most twice what is accepted | A throttled bucket then gets twice its limit for good. Not built. |
| **Lower the rate once a third is refused, and tolerate more if that does not help** | In its unit test it settles below 1.65 times a bucket's limit, and loses under a fifth where half are refused by chance. |

## In the atlas

`bench/atlas.py mix --side 73728 --rate 40 --seconds 25 --seed 11`, without histories, on 12 cores of a busy machine. The workers had eight of them. Each row is one run of the same 933 places, and adds one change.

| | The machine's load | p50, s | p99, s | Circles of 50 km: unanswered of 30; p50, s |
|---|--:|--:|--:|--:|
| The old client | 76 | 0.126 | **1.250** | 10; 7 to 9 |
| This client | 53 | 0.123 | **0.320** | 4; 4 to 6 |
| A control node reads its missing manifests in one round | 114 | 0.172 | 0.516 | 11; 7 to 8 |
| A large query's leaves pass those that wait for the store | 155 | 0.220 | 0.678 | 0; 3 to 4 |

The last two rows say more about the load than about the small places: the same code with [the cache of ranges](read-through-cache.md) gave 0.38 to 0.43 s at a load of about 100. The manifests matter only for a node's first queries, which this benchmark leaves out.
Two rounds of reads, one of them repeated at 0.1 s, take 0.3 s. So without histories the p99 is at its limit.

Alone on untouched ground (`alone --alone 149`), the p99 fell from 1.22 to 0.41 s, and the median stayed at 0.21 to 0.22 s. That is one run each, at loads of 120 and 166, and with all these changes and the cache.

## Batches alone

`bench/bucket_reads.py` reads batches of eight ranges of 16 KiB, in a closed loop for 4 s, without TLS. Calls take 20 to 100 ms, and in "cloud" one in a hundred takes 1 to 2 s.
"Old" is the client of 0.4.0, with a helper thread for each range of a batch. Each cell spans three runs in turn, on four cores of a busy machine, with one thread in the pool.

| Case | Client | Reads of use a second | Calls a second | Batch p50, s | Batch p99, s | Processor, µs a read |
|---|---|--:|--:|--:|--:|--:|
| Cloud, 8 callers | Old | 474–492 | 498–516 | 0.10 | 1.5–1.7 | 290–361 |
| | **New** | 556–640 | 593–695 | 0.10–0.11 | **0.19–0.24** | 238–267 |
| Cloud, 64 callers | Old | 2,608–2,908 | 2,727–3,044 | 0.11–0.13 | 1.8–1.9 | 273–357 |
| | **New** | *2,168–2,466* | 2,234–2,534 | *0.17–0.20* | 0.66–1.06 | 197–227 |
| 20% get SlowDown | Old | 332–342 | 445–448 | 0.16–0.18 | 0.43–0.72 | 421–504 |
| | **New** | 342–362 | 449–468 | 0.16–0.17 | 0.41–0.52 | 366–403 |
| SlowDown above 300 a second | Old | 234–248 | 1,002–1,101 | 0.36–0.44 | 0.87–0.98 | 1,357–2,040 |
| | **New** | 354–360 | **657–688** | *0.70–0.79* | 1.14–1.20 | 556–609 |

The first case shows the repeats alone, and the last the pace alone. In that one the waits are longer, since more batches wait their turn and fewer fail.
Its reads exceed 300 because the bucket allows a first burst, and the last batches end after the 4 s. Repeats added 7 to 9% to the calls in the first case, while the threshold was still settling.

**The limit.** The slowest of eight reads takes 0.09 s in the median, and a repeat at 0.1 s puts the p99 at 0.2 s. Eight callers are at that limit. 64 callers could read 5,300 a second, and get under half of it.
At 200 µs a read a core handles 5,000 a second, and that read costs as much money as 36 ms of a core. So we did not profile those 200 µs.

**What it costs.** A pool's thread gets one share of a crowded core, where hundreds of threads got hundreds. That is our explanation for the second case. With the machine's load at 187 on 32 cores,
64 callers read 344 to 1,556 a second, against 754 to 1,902 with the old client. A second thread gave 358 to 794, so those runs are too noisy to choose by. We kept it, since 64 such callers fill one thread's 512 requests.
A worker runs about as many tasks as it has cores, so it should see little of this. That still needs a run on a quiet machine.

## The fault story that failed

An earlier run of the story `s3` broke no promise, but one fault missed its job four times, so the client was held back. The rig strikes once a job is acknowledged.
The acknowledgement waits for a proof of the store, which is writes and listings, and the job runs meanwhile. In two runs on a crowded machine, the acknowledgement took 0.06 to 0.48 s with the old client
and 0.29 to 0.78 s with the new, and an undisturbed job 0.5 to 1.3 s. So a slow disk beneath the bucket lets the job end first, with either client.
On a machine loaded seven times beyond its cores, `s3` and `caches` then failed in the same way. There, acknowledgements took up to 6 s, and even episodes without any fault missed their jobs.
So we ran `s3` with both clients side by side on the same cores. Outside faults, the median acknowledgement took 1.02 s with the old client and 0.97 s with the new. Both passed, but the old one missed three times in a row.
**The stories need a machine that is not starved.**

## Wrong guesses

- At first all copies of a repeated read ran until one ended. On a narrow line a pack that flows slowly looks silent, and three copies took three times as long. A test caught that.
  Once a copy leads and advances, the others are now called off.
- The budget of repeats began empty, and the threshold fell by 0.3% a read from 200 ms. Both hurt most where caches are coldest, in a process that has just started. It now has 30 repeats at once, and its first 25 reads lower the threshold by 2% each.
- After an outage that answered 503, the pace stayed at its floor for 1.6 s or more. At a low pace, 16 successes in a row now double it.
- At first a read that found the budget of repeats spent never asked again. Reads that were only a little late used it up, and the p99 of 64 callers stayed at 1.75 s in one run. It now asks again after each further threshold.
- Pauses of 20, 80 and 320 ms after SlowDown gave a p99 of 0.71 s in one run. The old client had hidden that, by taking a pause for slowness and repeating the read. The pauses of reads now only double.

## Left

Keys still lie under one prefix for each map. There are no uploads in parts. A query that a busy bucket keeps failing is tried until its deadline, and not refused early.
