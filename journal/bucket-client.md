# The bucket's client

Each read of a bucket blocks a thread beside its caller, and is retried on its own. A slow read holds up one batch in a hundred for 1.6 s, and a throttled bucket gets more than three times the calls that it allows.
[A patch](rivals/bucket-client.patch) gives reads one pool of connections and one policy. A batch's p99 falls to 0.2 s, and a throttled bucket gets 37% fewer calls while 47% more reads are of use.
**It is not shipped,** since one fault test failed with it. It also has less throughput on crowded cores, and has not been measured in the atlas.

## Before it can ship

It passed the unit tests of `net` and `store`, 214 end-to-end cases about buckets, and the fault stories `caches`, `imports`, `backlog` and `pools`.

- **The story `s3` failed.** No promise broke, but `store-503-after-acting` missed its job four times, which had ended before the fault was in place. We did not find out why, and did not run it again.
- In that run, the job under `store-503` ended 13 s after the repair. We have no such figure for the old client. From its floor, the pace needs 1.6 s for its first doubling, so it should probably end once a few reads in a row succeed.
- It has not run under a sanitizer, with TLS under load, or with the reader of cells that uses `get_ranges`.
- `bench/atlas.py` and `bench/stress.py PROGRAM cold-store-trouble` should compare it on a quiet machine.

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

## Figures

The patch's `bench/bucket_reads.py` reads batches of eight ranges of 16 KiB, in a closed loop for 4 s, without TLS. Calls take 20 to 100 ms, and in "cloud" one in a hundred takes 1 to 2 s.
"Shipped" is the client of 0.4.0, with a helper thread for each range of a batch. Each cell spans three runs in turn, on four cores of a busy machine, with one thread in the pool.

| Case | Client | Reads of use a second | Calls a second | Batch p50, s | Batch p99, s | Processor, µs a read |
|---|---|--:|--:|--:|--:|--:|
| Cloud, 8 callers | Shipped | 474–492 | 498–516 | 0.10 | 1.5–1.7 | 290–361 |
| | **Patch** | 556–640 | 593–695 | 0.10–0.11 | **0.19–0.24** | 238–267 |
| Cloud, 64 callers | Shipped | 2,608–2,908 | 2,727–3,044 | 0.11–0.13 | 1.8–1.9 | 273–357 |
| | **Patch** | *2,168–2,466* | 2,234–2,534 | *0.17–0.20* | 0.66–1.06 | 197–227 |
| 20% get SlowDown | Shipped | 332–342 | 445–448 | 0.16–0.18 | 0.43–0.72 | 421–504 |
| | **Patch** | 342–362 | 449–468 | 0.16–0.17 | 0.41–0.52 | 366–403 |
| SlowDown above 300 a second | Shipped | 234–248 | 1,002–1,101 | 0.36–0.44 | 0.87–0.98 | 1,357–2,040 |
| | **Patch** | 354–360 | **657–688** | *0.70–0.79* | 1.14–1.20 | 556–609 |

The first case shows the repeats alone, and the last the pace alone. In that one the waits are longer, since more batches wait their turn and fewer fail.
Its reads exceed 300 because the bucket allows a first burst, and the last batches end after the 4 s. Repeats added 7 to 9% to the calls in the first case, while the threshold was still settling.

**The limit.** The slowest of eight reads takes 0.09 s in the median, and a repeat at 0.1 s puts the p99 at 0.2 s. Eight callers are at that limit. 64 callers could read 5,300 a second, and get under half of it.
At 200 µs a read a core handles 5,000 a second, and that read costs as much money as 36 ms of a core. So we did not profile those 200 µs.

**What it costs.** A pool's thread gets one share of a crowded core, where hundreds of threads got hundreds. That is our explanation for the second case. With the machine's load at 187 on 32 cores,
64 callers read 344 to 1,556 a second, against 754 to 1,902 without the patch. A second thread gave 358 to 794, so those runs are too noisy to choose by. We kept it, since 64 such callers fill one thread's 512 requests.
A worker runs about as many tasks as it has cores, so it should see little of this. That still needs a run on a quiet machine.

## Wrong guesses

- At first a read that found the budget of repeats spent never asked again. Reads that were only a little late used it up, and the p99 of 64 callers stayed at 1.75 s in one run. It now asks again after each further threshold.
- Pauses of 20, 80 and 320 ms after SlowDown gave a p99 of 0.71 s in one run. The old client had hidden that, by taking a pause for slowness and repeating the read. The pauses of reads now only double.

## Left

Keys still lie under one prefix for each map. There are no uploads in parts. A query that a busy bucket keeps failing is tried until its deadline, and not refused early.
