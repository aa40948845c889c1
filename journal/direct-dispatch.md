# Direct dispatch

A query's tasks go straight to workers, and a quick one costs two messages. A worker leads and concludes each large piece.
Jobs keep their queues. Without those, 1,000 workers cost a quarter as much at rest, but one-core workers were 13 to 23% slower.

## The problem

Each piece of a query went through a JetStream queue that all workers pull, and was then referred to a worker with its cells. That took a pull, a
heartbeat, an acceptance and an answer, and three steps on the control node's threads. A slow worker kept pulling, and nobody remembered that it was slow.
The control node also merged the root of every large piece.

## What we weighed

| Option | Why not, or why |
|---|---|
| A second runner, only for queries | It needs the rules for crashes, hangs and memory a second time, and does nothing for the leaves of large pieces, which are most tasks. Not built. |
| Our own queues, in the control node | Nothing else would change, but every task of every lead would pass one thread, and referrals would stay. Not built. |
| **Each lead chooses its workers** | A worker counts as holding a task from the moment that it is sent, so all the rules of `Slot` apply. The queue is the lead's own list of parts. |

`cluster/dispatcher.h` has the rules, and `timing.h` their numbers, which are reasoned and not tuned. Some choices:

- **Hedges have a budget of time, not of number.** The tasks that get one are the costliest, so a tenth by number could be half by time.
  A hedge pays a deposit, and at its end what it took. Hedges that help are short and go on, while those that meet the same slow store soon stop.
- **The worker decides whether it has a free core.** A lead knows nothing of a worker that it has not used lately.
- **A hedge takes another lane,** so one rule also covers a slow lane until its lag shows.
- **A worker that never spoke of a task has not died of it.** Otherwise each lost worker in a stale list would lengthen the task's timeouts.
- **Being set aside is only a preference.** While the store is away, cold queries fail on every worker, and warm ones must still reach their homes.
- **A worker runs all passes of a large piece.** It then answers in the form of a small one, and the control node opens no map.
  A job's root stays on the control node, which shows its parts and has twice the memory for it.

## What it gained

Processor time in ms for each question, from `bench/observatory.py --side 16000` with four workers. Each is one run on a busy machine, and the new build also had the reading of single blocks.

| | Before | After | From |
|---|--:|--:|---|
| Windows at 300 a second: NATS | 0.86 | 0.44 | Two messages |
| The same: the control process | 1.88 | 1.74 | No step on another thread |
| A whole map: NATS | 8.1 | 4.2 | Two messages for each leaf |
| The same: the control process | 12.6 | 5.8 | The root on a worker |
| The same: control nodes above rest, with etcd | 13.6 | 2.7 | Both |

We had expected more of the second row. The driver was a small part of the control node's time.

On a quiet machine of 32 cores, with the rival below, whose queries take the same way, 10,000 windows a second for 4 s were all answered, but with a p99 of 0.78 s.
About 8,000 a second got through. Each took 0.31 ms of NATS, against a floor of 0.15, and 0.60 of the control process and 1.15 of a worker. Twelve cores were idle, and we did not find the limit.

### Under faults

`bench/worker_faults.py --years 20 --rate 200 --seconds 6 --no-mesh`, once, with that machine and build, and 8 workers of 4 cores on a folder. The p99s are in seconds, of about 1,100
questions each. All were answered, and the samples were right. The scenarios shared one cluster in this order, so the later ones found more answers remembered.

| Fault | Up to a town | Larger places | The worst job |
|---|--:|--:|--:|
| None | 0.22 | 1.8 | 0.29 |
| One worker at a tenth of its speed | 0.14 | 0.83 | 0.26 |
| One lane at a tenth | 0.08 | 0.24 | 0.12 |
| Half of the workers killed | 0.17 | 1.3 | 0.27 |
| A zone killed; frozen | 0.12; 0.10 | 0.37; 0.30 | 0.29; 0.42 |
| From 2 workers to 8 | 0.26 | 5.1 | 0.33 |
| One replaced every 3 s | 0.12 | 0.42 | 0.19 |
| Reads hang on half | 0.19 | 2.7 | 0.35 |

### Jobs whose reads hang

A job's leaf now gets a hedge too, past the queues, when it has shown no life for a second or waited that long in a worker. Eight one-core workers had `fan_in=4`, and the reads of four hung.
Four users sent small jobs for 20 s on a busy machine. The worst waits of two runs were 30 and 16 s before, and 4 and 17 s after. So a job can still wait the 15 s that it takes to
[notice a hang](hung-reads.md). We suppose that its first three workers were all sick, or that hedges to sick workers had used up the budget.

## The race: no queues at all

[The patch](rivals/no-queues.patch), against f0556bbe, sends every task in this way. It deletes JetStream, the spare queue, flows and referrals, which is 940 lines of `src/`. It adds two things:

- A job has many leads, and each would fill every worker. So a full worker hands a leaf back, and tells the leads in turn when it has room.
- A lane used to be up once its queues were made. Now workers may announce themselves before a control node listens, so that calls the roll.

`bench/dispatch.py` on the quiet machine, three turns each. These are the median waits in seconds, of 16 jobs one after another and of 16 at once. Every answer equalled that of `run`.

| Workers | | Queues | Direct |
|---|---|---|---|
| 8 of 4 cores, 3 G cells | Alone | 0.077, 0.081, 0.087 | 0.073, 0.078, 0.080 |
| | At once | 0.245, 0.254, 0.283 | 0.241, 0.251, 0.268 |
| | NATS, ms for a lone job | 57, 58, 58 | 38, 39, 39 |
| 32 of 1 core, 8 G cells | Alone | 0.100, 0.101, 0.092 | 0.110, 0.127, 0.113 |
| | At once | 0.555, 0.591, 0.486 | 0.681, 0.682, 0.640 |
| | NATS, ms for each of those | 75, 79, 68 | 113, 120, 109 |
| 1,000 of 8 cores, once | Cores of each control node at rest | 2.04 | 0.50 |
| | Of that: NATS, the node itself, etcd | 1.78, 0.17, 0.09 | 0.25, 0.16, 0.08 |

A one-core worker has room for one leaf, so we suppose that most leaves are handed back at least once, and that the core idles meanwhile. Room for a second leaf is the next thing to try.
Neither way meets the target of 0.2 cores at rest. What is left is presences and pings, which would have to slow down as the cluster grows.

For each pull request that expires, the server goes through all of that queue's. So a request now lasts about a minute for every 32 workers, up to 30 minutes.
With 1,000 workers, 30 s into the rest and in one run each, a control node then used 0.91 cores in place of 1.80, of which NATS took 0.65 in place of 1.53. A tiny job took 0.04 s in place of 0.09.
The workers that started first still had short requests then.

The rival passed 2,000 seeds of the simulator, and 16 of the 18 tests of `test_faults.py` in their short form for four cores. `imports` and `caches` failed with "A healthy cluster did not start a job".
Eight clusters shared those cores, and submissions were timing out, but we have not shown that this was the cause. Of 172 cluster and regression tests about workers, four new ones of `test_caches.py` failed.
Three sent a request that was refused. The fourth found a place's cells on more workers than it allows. We did not run the other cluster tests.

So the queues stay for now. The rival is the better design from some hundreds of workers on. Before it replaces them, an import's leaves should go only to the keeper of
their first copy, since no referral would find the packs that others wrote.

## What the tests found

At first jobs left a slow lane too. A job's tasks then outlived their driver on another node's lane, and the next driver's tasks stood behind them:
`test_clean_restarts_of_its_driver` showed no progress for a minute. Now only queries change lanes, since their tasks wait with their lead.

A backup that had only been sent counted as having overtaken a leaf that waited in another worker. That leaf was called off, and then the backup was handed back.

**Tests.** `tests/unit/cluster/scripts/dispatcher.txt`, the last scripts of `worker.txt` and `sharing.txt`, and the simulator's faults `slow_workers`, `slow_a_lane` and `warn_workers`.
