# Overload must give refusals, not silence

**The problem.** Under several times its capacity, from clients that poll and time out as ours did, a cluster's results fell from 48 a second to 1. Hardly any 429 came, and it did not recover
for minutes. That breaks promise 14.

**Method.** Three control nodes on three cores, nine one-core workers on two, and a mock bucket and the clients on one. Twelve users of uneven weight sent 130 jobs a second for 45 s, in bursts: whole maps,
windows, grids, core areas and patch tables. The clients are a model of the command line, either that of 0.3.0 or the new one. Every result was compared with `verify`.

## What was wrong, in the order found

The figure is results a second in the last 15 s. Each step ran once, and includes those above it. Compilers shared these cores, so single figures are rough.

| Step | Old clients | New clients |
|---|--:|--:|
| 0.3.0 | 2.5 | |
| Requests wait for a bounded time, and are dropped if their client has gone. Places in the queue are kept for 250 ms, and polls of the ledger rest while the queue is long. | 6.7 | 8.3 |
| A repeated submission no longer breaks up its batch, and the notes of ended jobs no longer collide. | 16 | 42 |
| A crowd's jobs are refused by `max_queue_seconds`. | 8.7 | 22 |
| A wait counts from the request's arrival and needs one poll of the ledger, not two. New jobs are shed before other requests. | 27 | |

**Our wrong guess** was that the API's queue and the walk over all pending jobs were the cause. With both mended, etcd still had 46% of the control nodes' time, and the scheduler's thread 15%.
A log of each transaction showed two causes that nobody had suspected:

- A client that times out sends its job again. The repeat's condition fails, so its whole batch failed, and each of up to 64 members was sent alone. A node sent 900 writes in 15 s, and now sends 110 to 170.
- An ended job leaves a note in one of 256 slots, by hash. Once polls are slow, two notes share a slot, and every mirror must read all pending jobs again. That took seconds, so the next poll collided too.

The fourth row looked like a loss. In those runs the first jobs already took 0.6 s to be acknowledged, since compilers had crowded out the mock bucket. The runs below were given priority over them.

## Before and after

<!-- AFTER -->

## Choices

- **Two limits on a wait, as in CoDel.** One short limit would refuse a script that sends hundreds of jobs at once, and one long limit is silence to a client that waits 0.6 s.
- **A change is shed with 503, not 429.** A 429 promises that no earlier try made a job, and finding that out takes the ledger.
- **Refusals are paced,** at about 4,000 a second for each user. Otherwise a client that asks again at once would get more of the node than it did by waiting.
- **A batch is not bounded by time.** Hours of queued jobs are a normal use, and cost little while nobody polls them. So the limit counts waiting clients, and `max_queue_seconds=0` gives the third row's design.
- **A client that closes its side within 50 ms is taken to be listening,** as `nc` is. Its request is carried out.
- **The retry budget slows a client, and never makes it give up sooner.** It must still wait out an outage of five minutes.

## What is left

A poll of the ledger still costs etcd time for every pending job. A refusal of a job needs the ledger too, so it takes some tenths of a second on crowded cores.
Requests without a token are dropped when their client goes, but are not refused for waiting. The page has its own retries, which have no budget.

**Tests.** The last four of `tests/cluster/test_api_overload.py`; `tests/cli/test_retries.py`; `FullThrottleTest`, `WaitingClientTest`, `ApiClient.SpendsItsBudget…` and `BatcherTest.OneFailedCondition…`.
