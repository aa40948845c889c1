# The fault campaign

**The problem.** The unit tests and the simulator are written by people who know the code, and they
run few real processes. We wanted a check that knows only what a user knows: the documents, the command
line and the HTTP API. [docs/promises.md](../docs/promises.md) has the promises and the method.

All times are from a 32-core Xeon VM that was shared with builds, fuzzers and simulations, at load
averages of up to 400, ours included. The clusters were held to 12 of its cores, unless we say otherwise.
Read the waits as upper bounds.

## Choices

**Record first, judge afterwards.** The clients assert nothing. So a history can be judged again by a
better judge, the load can run against machines elsewhere, and the judge can be tested by doctoring.

**Partitions on one loopback interface.** A namespace for each node would need 1,000 of them, and
proxies would change how a killed server looks. Instead each "machine" has a group id, and nftables
marks each connection with the group that opened it. This kernel has no netem, so delay comes from a
small program that holds packets in a netfilter queue.

**Aim with a job of one's own.** The first targets had 200,000 tiles and took 0.1 s. They counted as
hit, but often only their commit was left: one finished although all workers had just been killed.
After 224 faults and 5,077 jobs with nothing found, we began again with 3 million tiles, and added
outages of 35 s.

**Can it see a loss?** Besides the doctored histories, we once rolled the store's witness back together
with a control node's old disk, which the operator's guide forbids. The first such episode gave three
keys with two jobs each, and a job with two results. It also showed that a stall switched off the
check for jobs missing from the last listing. That is closed.

## The runs

| Commit | Clusters | Faults that hit | Jobs | Wrong answers | Jobs lost | Other findings |
|---|---|--:|--:|--:|--:|---|
| c32e068 | 33, of 10 or 24 workers; 30 minutes | 1,197 | 31,435 | 0 | 0 | 1, and the false alarm |
| c32e068 | 1,000 workers, sharing their cores; stopped | 5 | 319 | 0 | 0 | 2 |
| d0e8811 | 10, with stored graphs and labelled maps | 361 | 10,309 | 0 | 0 | 1, 3, and the false alarm |
| e4f4494 | 1,000 workers, sharing their cores; stopped | 5 | 122 | 0 | 0 | 2 |
| 6fc8652 | 5, with core areas too | 187 | 6,106 | 0 | 0 | none |
| 6fc8652 | 1,000 workers, sharing their cores; stopped | 4 | 136 | 0 | 0 | 2 |
| 81f04d1 | 1,000 workers, with no other trial on their cores | 19 | 360 | 0 | 0 | 3 |
| 65b7c65 | 28, with regions and a map in degrees too; 17 minutes | 1,005 | 34,806 | 0 | 0 | none |
| 65b7c65 | 2 on S3; stopped for lack of time | 25 | 581 | 0 | not audited | see below |
| 65b7c65 | 1,000 workers, with no other trial on their cores | 19 | 559 | 0 | 0 | 3 |
| 7ea1131 | 70, on 14 quiet 8-core machines | 2,605 | 75,807 | 0 | 0 | none |
| 7ea1131 | 2 of 1,000 workers, each alone on 8 cores; **both stalled** | 2 | 113 | 0 | not audited | 2 |
| df6dd40 | 4, of ten episodes each | 41 | 1,040 | 0 | 0 | none |
| e168e66 | 27, with whole packs on S3 too; 23 minutes; **one stalled** | 992 | 37,272 | 0 | 0 | 4 |
| e168e66 | 2 of 1,000 workers, each alone on 8 cores | 19 and 10 | 655 and 483 | 0 | 0 | 3 |
| fdeca50 | 29; 24 minutes | 1,080 | 40,203 | 0 | 0 | none |
| fdeca50 | 2 of 1,000 workers, each alone on 8 cores | 19 and 9 | 614 and 658 | 0 | 0 | 3 |
| 6487261 | 13; 9 minutes; **one stalled** | 249 | 10,338 | 0 | 0 | 5 |
| 6487261 | 1,000 workers, alone on 8 cores | 20 | 579 | 0 | 0 | 3 |
| db5412f | 7, with 74 faults of old and empty disks; 5 minutes | 140 | 4,641 | 0 | 0 | none |
| db5412f | 1,000 workers, alone on 8 cores | 8 | 207 | 0 | 0 | none |

The first run made 374,082 calls. Of its jobs 2,790 were imports, 8,238 had their tables compared, 387
were taken over, 955 were cancelled, and 107 failed naming an object that had indeed been damaged. Three
small clusters in all ended early on the false alarm. One of them, and the three stopped runs, had no
full audit: there "none lost" means only that no node ever denied a job.

The runs on 65b7c65 had new seeds (4417, 4418, and 4419001 to 4419005), and up to 18 small clusters at
once on 26 cores. The 28 made 418,953 calls, and each was audited in full. Of their jobs 7,677 had
regions, 5,636 had core areas and 531 were taken over; 8,225 had their tables compared, and 3,043 their
labelled maps. The slowest recovery was a target that ended 34 s after two empty disks were repaired.
On 1,000 workers the targets took 0.5 to 12 s, and one with no fault took 11.5 s. The fault in the
caches again failed to count there, in four tries.

We killed the two stopped clusters in mid-run, so that the others could finish. The judge fails their
histories for the missing audit, for 31 jobs last seen pending, and for six results that had not been
read. It found no wrong answer in them.

After 65b7c65, workers began to drop a dead lead's tasks and spare copies to thin out. The rows from
7ea1131 on have those changes.

### The last two full runs

They are on e168e66, "journal: the last count of random jobs against verify", and after its stall was
mended, on fdeca50, "packed: prefetching rests when the store is slow, so that jobs do not queue behind it".
The small clusters ran 11 or 12 at once on 16 cores, and up to 6 on 8 more once the 1,000 workers had left those.
The seeds were 5231 and 5232, and then 6317 and 6318, with 5232 again because it had stalled. We added 6318's three
clusters when we saw that the others would end just short of 1,000 faults.

The harness had not kept up with the system. No cluster had both S3 and whole packs, so no worker ever fetched ahead
or passed a leaf on. Nothing damaged chips, and nothing struck one job's drivers in turn. All that came
in 7d8e144, "tests: faults meet caches on S3, chips, and a job that loses driver after driver". The older
shapes kept their load, and their seeds still draw the same combinations.

On fdeca50 the 29 clusters made 499,234 calls, and each was audited in full. Of their jobs 8,419 had regions and
7,013 core areas; 9,177 had their tables compared and 3,439 their labelled maps. 163 failed naming an object
that had been damaged, 8 of them a pack's chips. 649 were taken over, 34 of them three or four times, and none
was failed for it. On whole packs, 3,426 finished jobs were of the kind that can use graphs or chips, and 1,612 of those
were in flight during a fault.

On 1,000 workers the targets took 0.9 to 9.2 s. The second trial has S3 and whole packs, so there are caches to
damage; but its jobs have about ten tasks, so most workers idle. Flipped bits counted there on e168e66, and
truncation on both commits. On fdeca50 the flips found 87 to 343 files in each of four tries, but took so long
that the target had ended. In the first trial nothing is cached, and that fault never counts.

### A short run after a later fix

It is on 6487261, "net, node: a worker lets go of its threads before it ends, also of those that idled out". The seeds
were 7411 for the 1,000 workers, 7412001 to 7412007, and 7413001 to 7413006. Every cluster was audited in full, and one
broke a promise (finding 5). Workers were sent SIGTERM in 30 episodes. The harness checks only that they leave, so one
trial also noted how: all 192 exits had status 0 and came within 0.9 s.

## What it found

1. **A download cut short with no fault.** Twice, a done job's stream was closed within 30 ms and
   without its last chunk: once a table of two rows, once a labelled map. Clients could tell, and a
   second try worked. 13,682 downloads in a row did not repeat it. Inside the server, abandoning the
   connection could overtake the stream's end. Fixed in 6fc8652, and not seen since.
2. **A retry storm on 1,000 workers that were short of processor time.** With no fault, a job of 4.7
   core-seconds was 99.4% done after 4 s and took 77 s. Workers were running copies of tasks whose jobs
   had ended up to a minute before: at least 7,686 runs for one job of 323 leaves. Live leaves waited
   behind them, and later jobs outlasted the limit of a minute. A 40 s trial on a calmer machine had
   shown nothing. Since 6fc8652 a copy waits for its lead's word, and no such runs were seen. **But the
   stall remained.** With six small clusters on the same 12 cores, targets took 2, 10, 5 and 15 s,
   and the next was 93% done after two minutes. At one moment the workers used five cores and the three
   control processes a twentieth of one. With no other trial on its cores the same trial held, and its
   targets took 0.6 to 11 s. We do not know how much of the stall is mere starvation.
3. **Caches that stay empty.** Once maps had graphs, cells were no longer cached, and graphs only by
   idle workers. No promise broke, but faults in caches found nothing to damage, and a test failed for
   that reason. Such an episode does not count. The short test now damages every cached file, on whole
   packs, after a job on each map. Jobs that read cells still go to the store each time, and on
   1,000 workers the fault in the caches never counted as a hit. A second trial now has them.
4. **A slow way back from two lost disks, on S3.** After two control nodes came back empty, a job stayed pending
   for 69 s, where 60 are allowed. The logs showed that the last good node noticed its peers 50 s after they had
   stood aside. Another cluster had waited 30 s in the same way, and the 34 s on 65b7c65, which we had let pass, may have
   been the same. We guessed at a timeout on the store, as the waits looked like multiples of 10 s. But 40 such episodes on a quick
   store healed within 6.4 s, and the requests showed three nodes deleting the same old marks, one by one. With
   0.3 s for each delete the wait was 27 s. The node looked at the store again only after deleting its whole backlog.

   It is mended in 0aa10fa, "ledger: a backlog of old marks no longer keeps a node from seeing that the others stand
   aside". The same episode of the same seed then took 11 s. `./dev test` now piles up marks on purpose
   (`two-empty-disks-and-slow-deletes`): the node noticed its peers after 58 s on e168e66, which fails, and after 2 s
   on fdeca50, in one run each. Our first form of that fault only slowed the deletes, and the old code passed it.
   It is not in the runs above.
5. **A node that did not vote again after two old disks.** On 6487261 (shape `clocks`, seed 7412004, 25 episodes),
   two control nodes came back with old disks. One voted again within 6 s. The other logged that it rejoins as a
   learner, and then that it waits for a quorum. Its etcd did not answer a minute after the repair, which breaks promise 17,
   and the log shows no vote in the 95 s that followed. Jobs went on through the other two members. We do not know the
   cause. Five episodes of clock jumps came before it, and may or may not matter. Whatever silenced that etcd, nothing of ours would
   ever have restarted it. Now a learner that has not voted within 20 s is joined afresh, with twice as long each time (db5412f,
   "node: a learner whose etcd never serves joins the ledger afresh"). A test that forces a mute etcd fails before that
   commit and passes after. The trial's seed then held, but the mute etcd did not come again, so we have not seen the
   cure work on the real thing.

**The false alarm.** A control node answered 503 for ever after a partition, and twice a worker fell
silent. We reported the first as a bug, and reproduced it within nine faults. But it came only in
trials with clock jumps. libfaketime shifts every absolute `timerfd_settime`, even on the monotonic
clock, and that is how Asio arms a timer that is already due. Alone, the call failed or never fired.
With that one call passed through (`true_timers.cpp`), the same binary held through 176 clock jumps
and partitions.

We also guessed wrongly that a labelled map would have the same bytes as `verify`'s. They follow the
tiling, and only the cells are promised.

**More on the stall.** It came in 16 trials of 16 with 1,000 workers on 8 cores beside 24 busy loops, and twice
in two on 8 quiet cores. We suspected that the control nodes were starved, since Linux shares the processors
out by session and each worker has its own. Neither niceness nor one session for all workers cured it. The cause
was the workers' own timers, and [it is mended](overload.md).

## On real machines

Seven VMs with no shared disk: a Ceph gateway as the store, three control nodes, two machines of four
workers, and the clients (`tests/faults load`, 270 s, then `check`). On 5aa99ad, "docs: the store's layout
and the result's format; stopping a job that kills control nodes".

| Fault, from outside the machines | Times |
|---|--:|
| Power lost on all three control nodes at once, with unsynced writes dropped | 8 |
| Power lost on one control node; on one machine of workers | 7; 7 |
| A control node cut off, one way; both ways | 6; 1 |
| A control node and half the workers parted from the rest | 4 |
| The store cut off | 3 |

The faults came at random into a stream of about fourteen acknowledgements a second. Of 3,761 jobs 3,541
were done and 220 cancelled, 54 were taken over, and 756 tables and 242 labelled maps were compared.
Every promise held, and the ledger came back by itself each time. The store never lost its power.

An earlier attempt showed nothing but our own mistake: the control nodes had no GDAL, so they answered
500 to every job with polygons and failed the labelled maps, saying why.

**Again on fdeca50,** on eight EPYC VMs: the store, three control nodes, three machines of four workers, and the
clients, with whole packs and `load --sweeps`. In 520 s came 46 faults.

| Fault, from outside the machines | Times |
|---|--:|
| Power lost on all three control nodes at once, with unsynced writes dropped | 14 |
| Power lost on one control node; on one machine of workers, caches and all | 4; 6 |
| A control node cut off, one way; both ways | 4; 6 |
| A control node and a third of the workers parted from the rest | 5 |
| The store cut off | 7 |

Of 10,118 jobs, about nineteen a second, 9,788 were done and 330 cancelled. 3,181 had regions, 22 were taken over, and
1,940 tables and 604 labelled maps were compared. No answer was wrong, no job was lost, no process ended unasked, and
no good disk was taken for an old one. The store never lost its power.

The load's own audit did not finish. It reads one job at a time, ten a second on that network, and the machines
were due back. For the 5,993 results that it had not read, a script made the same calls side by side, with the
admin's token, whose list held exactly the 10,118 jobs. The judge objects to the joined record only for the missing
end of the audit, and finds nothing once told that it ended.

## What each fault cost

From the 29 small clusters on fdeca50, most with under two cores each. The extra wait is the target's, over the median
unharmed target of the same cluster (1.5 s overall), so the `none` row shows the noise: up to 25 s. Some of
the worst cases are so close to the limit of a minute that a busier machine could break it. Where the target ended only after the
repair, the wait is mostly the length that we gave the fault, and the last column is the one to read.
A negative figure is a job that ended early, cancelled or failed on damage, or just noise.

| Fault | Episodes | Jobs in flight | Extra wait, median (s) | Worst (s) | Ended only after repair | Worst after repair (s) |
|---|--:|--:|--:|--:|--:|--:|
| cache-bit-flips | 4 | 74 | 0.20 | 0.43 | 0 | 0.00 |
| cache-truncation | 6 | 132 | 0.01 | 3.10 | 0 | 0.00 |
| clock-jump-driver | 50 | 599 | 0.17 | 3.29 | 0 | 0.00 |
| clock-jump-everywhere | 51 | 795 | 0.11 | 4.79 | 0 | 0.00 |
| empty-disk | 7 | 76 | 0.57 | 1.02 | 0 | 0.00 |
| empty-disk-in-blackout | 11 | 106 | 2.70 | 5.63 | 6 | 3.11 |
| empty-disk-with-laggard | 18 | 254 | 7.12 | 23.85 | 10 | 16.22 |
| four-at-once | 98 | 1277 | 4.01 | 25.67 | 71 | 22.86 |
| freeze-10%-of-workers | 14 | 227 | -0.08 | 9.57 | 0 | 0.00 |
| freeze-70%-of-workers | 7 | 198 | 2.98 | 6.14 | 0 | 0.00 |
| freeze-all-control-nodes | 11 | 99 | 6.79 | 11.77 | 11 | 6.51 |
| freeze-all-workers | 12 | 164 | 2.30 | 31.87 | 12 | 32.29 |
| freeze-busy-workers | 7 | 165 | 2.35 | 15.87 | 0 | 0.00 |
| freeze-driver | 12 | 150 | 1.49 | 7.97 | 0 | 0.00 |
| freeze-driver-and-cancel | 15 | 173 | -0.37 | 0.74 | 0 | 0.00 |
| freeze-driver-process | 16 | 185 | 0.56 | 3.74 | 0 | 0.00 |
| freeze-each-driver | 17 | 388 | 7.81 | 18.84 | 4 | 12.44 |
| freeze-etcd-leader | 12 | 124 | 0.35 | 2.40 | 0 | 0.00 |
| freeze-everything | 10 | 87 | 3.75 | 13.15 | 9 | 8.97 |
| freeze-leader-node | 14 | 147 | 0.01 | 1.39 | 0 | 0.00 |
| freeze-nats-server | 18 | 289 | 0.76 | 3.88 | 0 | 0.00 |
| freeze-two-control-nodes | 9 | 74 | 3.43 | 12.71 | 9 | 7.49 |
| freeze-warm-workers | 8 | 224 | 3.31 | 6.71 | 0 | 0.00 |
| full-control-disk | 12 | 175 | 0.10 | 5.53 | 0 | 0.00 |
| full-store | 8 | 90 | 0.00 | 2.53 | 5 | 1.40 |
| full-worker-disks | 9 | 121 | 0.12 | 2.57 | 0 | 0.00 |
| isolate-driver | 11 | 178 | 1.94 | 10.03 | 0 | 0.00 |
| isolate-driver-with-workers | 12 | 168 | 0.98 | 5.23 | 0 | 0.00 |
| isolate-leader-node | 7 | 78 | 1.10 | 3.67 | 0 | 0.00 |
| isolate-workers | 13 | 253 | 0.54 | 3.77 | 0 | 0.00 |
| kill-10%-of-workers | 9 | 145 | 0.83 | 2.08 | 0 | 0.00 |
| kill-70%-of-workers | 12 | 412 | 5.44 | 47.40 | 0 | 0.00 |
| kill-all-control-nodes | 11 | 99 | 3.14 | 6.67 | 11 | 6.54 |
| kill-all-workers | 9 | 126 | 4.02 | 7.28 | 8 | 7.52 |
| kill-busy-workers | 10 | 180 | 0.23 | 2.32 | 0 | 0.00 |
| kill-driver | 14 | 175 | 0.69 | 3.97 | 0 | 0.00 |
| kill-each-driver | 10 | 320 | 7.73 | 10.85 | 2 | 0.65 |
| kill-etcd-leader | 12 | 146 | 0.03 | 0.74 | 0 | 0.00 |
| kill-everything | 13 | 132 | 6.55 | 9.08 | 12 | 11.30 |
| kill-leader-node | 10 | 112 | 0.12 | 1.96 | 0 | 0.00 |
| kill-nats-server | 13 | 191 | 0.33 | 5.39 | 0 | 0.00 |
| kill-two-control-nodes | 13 | 138 | 2.17 | 17.02 | 13 | 18.43 |
| kill-warm-workers | 8 | 234 | 1.49 | 25.78 | 0 | 0.00 |
| long-outage | 29 | 2667 | 6.43 | 46.77 | 12 | 10.88 |
| none | 221 | 2758 | 0.01 | 25.37 | 0 | 0.00 |
| old-disk | 7 | 98 | 0.58 | 7.81 | 0 | 0.00 |
| old-disk-in-blackout | 12 | 146 | 2.62 | 5.09 | 3 | 3.35 |
| old-disk-with-laggard | 13 | 199 | 0.77 | 17.53 | 5 | 14.44 |
| one-way-connections | 13 | 151 | 0.88 | 8.90 | 7 | 8.39 |
| one-way-packets | 6 | 76 | 0.59 | 3.63 | 1 | 2.04 |
| packet-delay | 8 | 79 | 1.32 | 6.72 | 3 | 3.50 |
| packet-loss | 13 | 130 | 0.16 | 11.69 | 4 | 8.40 |
| partition-everyone | 11 | 95 | 3.75 | 6.46 | 11 | 4.37 |
| partition-random-links | 12 | 171 | 0.98 | 4.19 | 6 | 4.07 |
| store-503 | 16 | 157 | 1.30 | 17.78 | 14 | 17.12 |
| store-503-after-acting | 16 | 149 | 0.37 | 10.27 | 12 | 12.44 |
| store-cut | 16 | 200 | 0.05 | 3.67 | 10 | 4.68 |
| store-down | 20 | 240 | 1.76 | 10.60 | 20 | 11.83 |
| store-silent | 16 | 200 | 1.65 | 19.65 | 16 | 13.51 |
| store-slow | 20 | 257 | 0.74 | 12.38 | 14 | 13.68 |
| stored-chips-bit-flips | 2 | 41 | -0.96 | -0.53 | 0 | 0.00 |
| stored-chips-truncation | 2 | 50 | -1.75 | 0.29 | 0 | 0.00 |
| stored-map-bit-flips | 10 | 134 | 0.04 | 4.03 | 0 | 0.00 |
| stored-map-truncation | 10 | 130 | -0.15 | 0.18 | 0 | 0.00 |
| stored-results-bit-flips | 6 | 74 | 0.44 | 4.35 | 2 | 5.24 |
| stored-results-truncation | 6 | 122 | 0.67 | 1.19 | 1 | 1.18 |
| stutter | 10 | 137 | 2.44 | 22.60 | 3 | 22.78 |
| terminate-workers | 15 | 297 | 0.29 | 8.64 | 0 | 0.00 |
| two-at-once | 105 | 1278 | 2.23 | 17.47 | 67 | 10.27 |
| two-empty-disks | 19 | 172 | 6.41 | 9.78 | 16 | 11.29 |
| two-old-disks | 11 | 107 | 5.79 | 11.07 | 10 | 11.62 |
| worker-churn | 13 | 309 | 0.93 | 13.35 | 0 | 0.00 |
