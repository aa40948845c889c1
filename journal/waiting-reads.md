# A read that waits holds no place

A bucket that fell silent stopped nearly all warm queries for ten seconds, although few queries needed it. That broke promise 32.
Waiting reads held places at four levels, and each had to let go. Now only the queries that need the bucket wait.
What remains is half a second for a query whose first worker lacks a block that another has.

## What held a place

The circuit breaker opens only once a call has failed, which takes ten seconds of silence. Until then:

| Place | Before | Now |
|---|---|---|
| A worker's core | Eight small queries a core gave it up while they waited, and the ninth kept it. The leaves of jobs and large queries always kept it. | 32 may wait. The reads of any more fail at once, and their leads try again. Queries pass the other leaves that wait. |
| The control node's room for pieces | It was freed after a failure, at a sweep. It grew with the share of cold pieces, which a silent bucket never reports. | The first heartbeat that says that a piece waits frees it, after 25 ms. The guess from the cold share is gone. |
| A wait for another thread's read | It kept the core for up to 250 ms. | It counts as a wait for the store. |
| A wait for helper threads | It kept the core for as long as they read. | It counts too. A task that may not wait gets no helpers. |

Without its place on the control node, what bounds cold work? A leaf that has its bytes takes a core again, so new leaves wait in the worker, and those keep their places.

A job's leaf keeps its place among jobs, since it may hold much memory, and so does a large query's while the bucket answers. If they gave it up, a worker would begin
leaf after leaf, and all would compute together afterwards.

## Figures

`bench/stress.py PROGRAM store-away --seconds 12` sent 300 queries a second, on 8 cores of a busy machine. Each row ran once.

| | Unanswered | Of those, refused with 429 | p99 of the answered | Unanswered in the next 5 s |
|---|--:|--:|--:|--:|
| 0.4.0 | 77% | 2,645 | 9.8 s | 19% |
| The first three rows above | 51% | 1,652 | 0.73 s | 85% |
| **All four** | **1.9%** | 0 | 0.73 s | 0% |

The goal is 2% and 0.5 s, so the p99 is still missed. The unanswered queries are presumably those that needed the bucket.
A task that waits gets a second worker only after 500 ms, which would explain the p99. We did not trace that.

## Wrong guesses

- That the first two rows were the whole cause. An earlier trial lifted both limits and still lost 17%.
- That the dispatcher had set all workers aside. It had not. The workers' logs had only twelve refused waits, where hundreds were due: a refused task had handed its reads to helper threads, which nobody refused, and waited for them on its core.
- That the breaker should open on silence alone. That trial gained nothing, and would fail the reads of a bucket that is only slow.
