# Dispatch: how leaves reach workers, and when to ask twice

A census of the continent is only 9 ms of work for each of 800 cores, so nearly all of the wait is coordination.
Tasks go to pools of four workers, which recover from a dead machine six to nine times as fast as single workers do.
Fewer, larger tasks cut the median wait from 0.49 to 0.14 s. Several of our own ideas for helping made things worse.

Once a census ran from graphs, 120 G cells took about 7 core-seconds: 9 ms on 800 cores. All the rest
of the wait is coordination, moving summaries, and noticing faults. This is what we found there, in
the order in which we found it.

Unless marked, the figures are from 100 VMs of 8 cores (AMD EPYC, a virtual network with round trips
of about 1 ms), with 800 workers in 200 pools, three 4-core control nodes and one Ceph gateway. The
map is `continent` at 400,000 x 300,000, and the client is `bench/waits.py`.

## The starting point

The tag `baseline` is 65ebaac, "tests, bench: hold the fast path to the plain labeler, and time a
local cluster". It labels compressed cells. On a quiet 32-core EPYC, with 3 G cells and 1,000 worker
processes, three runs of 20 jobs (`bench/cluster.py`), alternating with 6a8549c, "bench: one machine,
by size and threads":

| | Median wait, s | Worst wait, s | Core-seconds | Largest worker |
|---|---|---|---|---|
| `baseline` | 0.436, 0.415, 0.457 | 0.842, 0.525, 0.602 | 9.3, 9.2, 9.7 | 49 MB |
| 6a8549c | 0.072, 0.098, 0.079 | 0.105, 0.130, 0.093 | 0.44, 0.61, 0.55 | 233 MB, while importing |

With `--verify`, the baseline's 4-way and 8-way answers equalled the plain labeler's to the bit.

## Pools, against addressing the worker that has the cache

A pool of one worker is a task addressed to the one worker with that cache, so the rival is the
setting `pools` = workers. It still goes through JetStream: we did not build a scheduler of our own
on core NATS, which early spikes put at 0.21 s against 0.24 s. 64 workers on 8 machines, 30 G cells
in S3, on a872f02, "metrics: measure outlines side by side, in vectors":

| | Pools of four | Addressed |
|---|---|---|
| The first six jobs, s (one run) | 5.6, 4.4, 2.8, 2.3, 1.9, 0.66 | 5.0, 1.2, 0.24, 0.23, 0.24, 0.27 |
| Read by the first 20 jobs | 8.6 GB | 3.3 GB |
| Warm, median of 30, three runs | 0.213, 0.210, 0.210 | 0.256, 0.275, 0.268 |
| One machine of the eight killed: worst wait | 0.47, 0.38, 0.29 | 2.5, 3.1, 2.6 |
| Read from the store in the 7 s after that | 0, 0, 0 | 1.0, 0.9, 1.0 GB |

Addressing warms up sooner, with a quarter of the copies. Pools are faster when warm, presumably
because four workers even out their leaves, and six to nine times faster when a machine dies. The
slowest jobs are what we care about, so pools stay. Their price was the first few jobs on a new map, which
[offers](caches.md) have since made shorter, though not yet as short as the rest.

## What went wrong at 800 workers

**The first cold job never ended.** It drew some 50 GB for a map whose graphs are 11.6 GB, until the
gateway ran out of memory. Two of our own ideas did it. Workers that had finished began to copy their
pool's share at once, and took the bandwidth from those that had not. And a leaf that made no
progress for 3 s was run again, when the whole cluster needed longer than that for each pack. Now a
worker rests for twice as long as its last leaf took before it copies anything, and a leaf is slow
only beside its siblings. The cold job then read each byte once, in 10.1 s.

**Two leaves for each worker was too many.** We had reasoned that 1,600 leaves would balance best.
But each answer passes through one NATS server, and the median wait was 0.485 s, with 10.9
core-seconds. The best count grows as the root of the work. With 385 leaves, half the workers sit
out each job, and the median was 0.139 s, with 6.9 core-seconds (b7c2ff4, "cluster: fewer, larger
leaves, and no second runs while the store is the bottleneck"). That commit also stopped a stranger
who had taken a spare copy from shutting out the pool.

**Helping made a burst collapse.** With 250 jobs at once, queued leaves went to idle workers of other
pools after 250 ms. Each then spent seconds fetching a leaf that takes 15 ms from a cache, its own
pool fell behind, and those leaves went to strangers too. Single jobs took up to 20 s. Now a leaf
that needs a cache waits 1.5 s for its pool, and the leaves of a pool known to be empty go straight
to a live one, the same each time (6fc8652, "cluster: copies wait for their lead's word, and busy
pools keep their leaves; api: never cut an answered stream").

| 250 jobs at once | All done | Slowest small window |
|---|---|---|
| Before, one run | 23.8 s | 6.6 s |
| After | 8.8, 8.5, 8.8 s | 0.93, 0.76, 0.66 s |

Only a quarter of the cores are then busy. The three lanes are the likely limit; we have not proved it.

**One queue of one lane was dead.** The same 53,920,082 bytes came from the store in job after job,
which gave it away. See [the engine](engine-lanes.md).

**Stale copies multiplied** on 1,000 starved workers, as a stale lead published parts of its own before
it heard that it was not wanted. A copy now starts only on its lead's word. See
[the fault campaign](fault-campaign.md).

## Noticing death

A job is over in 150 ms, so 350 ms of silence was most of a fault's cost. A task now beats every 25 ms
for its first 300 ms, and once half its siblings are done, 100 ms of silence brings it a second
worker. That limit stretches to three times the longest gap that a living sibling has shown. Likewise
a control node whose lane has gone too is given 150 ms, not 600. A wrong guess only repeats work.

On 6fc8652, the worst wait of back-to-back jobs, three times each:

| No fault (p99 of 300) | 10% of the workers killed | 5% frozen | The driver killed |
|---|---|---|---|
| 0.38 | 0.40, 0.42, 0.40 | 0.59, 0.80, 0.42 | 0.64, 0.55, 0.64 |

A frozen worker costs more, we think because its standing pull swallows a task, which NATS gives to
another only after 300 ms. The tail without faults looked like TCP's 200 ms retransmission.

### Frozen workers again

On 800 workers a freeze later cost 1.0 s, which is NATS's first two waits, 300 and 600 ms: two frozen workers of one pool had swallowed the same task in turn. A spare
copy could not help, as a leaf that needs a cache waits 1.5 s for one. Now the lead *offers* such a leaf to its pool once it trails its siblings. That reaches all four
at once, and makes nobody fetch (1138921, "cluster: a leaf that trails its siblings is offered to its pool, in case a frozen worker has it"). With 56 workers on
seven VMs, warm, and the same three frozen for 2 s five times, in turns (answers not checked):

| | p99, s | Worst, s | A burst of 200 afterwards, s |
|---|---|---|---|
| Before | 0.38, 0.35 | 0.52, 0.36 | 5.2, 4.7 |
| Offered | 0.23, 0.20 | 0.24, **2.07** | 4.9, 4.9 |

That one job waited out the whole freeze. On one machine it happened to 3 jobs in 65 freezes, and two more took 1.3 and 1.7 s. In three of the four whose logs we read, a worker of the job had
been frozen shortly before. It took its own pause for [a slow lane](overload.md), so as a lead it was patient for seconds, and as a holder it promised to beat seldom. A ping
that leaves over a second late is now timed from when it left (8e73a93, "engine: a process that was frozen does not take that for a slow lane"). The worst of 64 freezes was then 0.55 s.

On 800 workers, freezing 5% still cost 0.95 to 1.02 s. That was within two minutes of the import, and the slow jobs fetched 170 to 200 MB, presumably leaves that only a frozen
worker had yet. So the gain is not shown at that size.

## What a lane can carry

These figures are from another set of the same VMs, with 8-core control nodes and a store of four machines.
Here a job costs 4.5 to 6.5 core-seconds, as the census itself was getting faster meanwhile.

**The burst's limit is the bytes through the control nodes.** We had only suspected the lanes. On 384 workers a
burst kept 64 to 67% of the cores busy and passed 36 to 40 jobs a second, with 4 or 12 jobs at once on each control
node. Since the wait had grown in step with the number of leaves, we took the cost to be in the messages. So
leaves now come in pairs that go to one pool, and a driver with three or more large jobs leaves each pair whole:
half the tasks, from the same caches. The number of pairs is also a multiple of the pools, since one pool with
an extra leaf sets the pace for all (3103998, "cluster: leads merge answers as they arrive, and a busy lane leaves
pairs of leaves whole").

That gave only 43 and 53 jobs a second, on 800 workers. Then we counted bytes, as we should have first. A job sent
19 MB, and each control node was taking in and sending out some 300 MB a second, through a tunnel that runs on
a single thread. A summary now travels as columns under zstd, with each patch's place told from its first run,
in 48% of the bytes and no more processor time (62ddafb, "merge: summaries travel as compressed columns, in half
the bytes"). [Two versions](two-versions.md) has the outcome.

**Merging as answers arrive.** The root began its 20 to 25 ms of decoding and merging only after its last part had
answered, though the parts end over 30 ms. Each lead now joins two neighbours as soon as it has both. From the
last part's end to the driver's answer took 19 to 27 ms in median jobs before, and took 9 to 11 after. On the
slower machines of the last run, in turns, it was 52 ms against 36. Jobs that keep a
table still merge in order, since a retry must write the same parts.

**A scheduler of our own.** The rival above still used a queue for each worker. This one sends each leaf as a plain
message to one worker of its pool, chosen by a hash, and falls back on the queue after 100 ms of silence. It saves
the pull and the acceptance (2ac2633, "cluster: a rival that addresses each leaf to one worker, past the queues",
removed in the next commit). On 800 workers and the same caches:

| | Median of 100, s | Worst, s | Read from the store | 250 at once, s | Most retries in one of those |
|---|--:|--:|--:|--:|--:|
| Queues | 0.147 | 0.347 | 0 | 5.8, 4.75 | 34, 8 |
| Addressed | 0.145 | 0.335 | 0 | 5.6 | 271 |

They are equal, which is what told us that messages were not the cost. Within 20% the queues win, so we did not
go on to time the rival under faults.

**The tail is not TCP's.** One job in 30 takes 100 to 250 ms longer, and we had put that down to the 200 ms of a
retransmission. On 384 workers:

| | Jobs | Median, s | p99, s |
|---|--:|--:|--:|
| As it is | 100 | 0.142 | 0.287 |
| The kernel's least retransmission time at 10 ms, on all but one machine | 150 | 0.147 | 0.338 |
| A second worker after twice the usual time + 20 ms, not three times + 100 | 200 | 0.144 | 0.410 |
| That, and `fan_in` 8, not 40 | 200 | 0.148 | 0.313 |

None helped, and none was kept. The slow jobs lose their time anywhere, even in the acknowledgement or after the
result is computed, so we now think that whole VMs pause. We have not shown it.

## Not tried

Spreading one job over all three lanes. It would shorten a lone job, but not a burst, and the death of any control
node would then hit every job. And sending answers straight from worker to lead, which would lift the limit above,
at the price of a listening port on every worker.
