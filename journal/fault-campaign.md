# The fault campaign

We record everything that clients see while a real cluster's nodes, network, clocks and disks fail, and judge the record afterwards.
The runs listed here struck thousands of faults, and found no wrong answer and no lost job.
They did find stalls. This entry tells how each was traced, and ends with [the check of the released code](#the-released-code).

**The problem.** The unit tests and the simulator are written by people who know the code, and they
run few real processes. We wanted a check that knows only what a user knows: the documents, the command
line and the HTTP API. The manual has [the promises](../docs/explanation/promises.md), and the tests have [the method](../tests/faults/README.md).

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
| 35d419e | 38, with faults aimed at imports too; 40 minutes | 1,408 | 57,792 | 0 | 0 | none |
| 35d419e | 2 of 1,000 workers, each alone on 8 cores | 19 and 11 | 547 and 1,088 | 0 | 0 | none |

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

### Two full runs, with caches and chips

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
broke a promise (finding 5). Workers were sent SIGTERM in 30 episodes. The harness then checked only that they leave, so one
trial also noted how: all 192 exits had status 0 and came within 0.9 s.

### The full run for release 0.1

It is on 35d419e, "raster: a VRT is known by its bytes, a shrunken piece is noticed beneath a warp, and old sidecars
go with their file", with the seed 8523. The small clusters ran 11 at once on 16 cores, and the 1,000 workers on 8 others.
Every cluster was audited in full, every promise held, and nothing was run twice.

An import into S3 had gained a last step, which fills the caches, and until then faults had met imports only by chance.
So three clusters had imports as their targets (a679fc2, "tests: faults are aimed at imports into S3, and a worker must
leave cleanly when asked"). They took 99 such faults, and 1,000 workers took three more. Workers were sent SIGTERM in
34 episodes, and the judge now reads their exit status.

The 38 clusters, 14 of them on S3, made 694,621 calls. Of their jobs 4,489 were imports, 13,952 had regions and 9,504 core
areas; 12,409 had their tables compared and 4,357 their labelled maps. 865 were taken over, 2,204 were cancelled, and 111 failed
naming an object that had been damaged. No other job failed.

On 1,000 workers the targets took 0.4 to 8.2 s, but for an import that took 18.7 s with 70% of the workers frozen in its
last step. Three things count for less than they seem to:

- Damage to the caches of 1,000 workers never counted. Twelve tries spoiled 62 to 806 files each, under load and with no
  wrong answer, but took so long that the target had ended.
- The 134 clock jumps may include some that came after their target's end, since a shifted clock stamps that end.
- Truncated chips were never drawn. Three such faults on a cluster of their own (seed 8524) broke no promise.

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

From the 38 small clusters on 35d419e, with under two cores each. The extra wait is the target's, over the median
unharmed target of the same cluster, so the `none` row shows the noise: up to 10 s. On fdeca50 the noise reached 25 s,
and killing 70% of the workers once cost 47 s, so a busier machine could break the limit of a minute. Where the target ended only after the
repair, the wait is mostly the length that we gave the fault, and the last column is the one to read.
A negative figure is a job that ended early, cancelled or failed on damage, or just noise.

| Fault | Episodes | Jobs in flight | Extra wait, median (s) | Worst (s) | Ended only after repair | Worst after repair (s) |
|---|--:|--:|--:|--:|--:|--:|
| cache-bit-flips | 5 | 99 | -0.03 | 4.57 | 0 | 0.00 |
| cache-truncation | 6 | 110 | -0.09 | 1.15 | 0 | 0.00 |
| clock-jump-driver | 67 | 936 | 0.16 | 1.35 | 0 | 0.00 |
| clock-jump-everywhere | 67 | 995 | 0.08 | 1.42 | 0 | 0.00 |
| empty-disk | 15 | 216 | 0.60 | 6.09 | 0 | 0.00 |
| empty-disk-in-blackout | 17 | 212 | 2.47 | 4.26 | 5 | 1.17 |
| empty-disk-with-laggard | 9 | 142 | 4.72 | 12.57 | 5 | 3.80 |
| four-at-once | 123 | 1646 | 3.78 | 24.58 | 91 | 16.78 |
| freeze-10%-of-workers | 15 | 213 | 0.25 | 5.45 | 0 | 0.00 |
| freeze-70%-of-workers | 17 | 359 | 1.64 | 5.11 | 0 | 0.00 |
| freeze-all-control-nodes | 14 | 121 | 6.16 | 8.17 | 12 | 5.57 |
| freeze-all-workers | 16 | 223 | 3.63 | 8.35 | 16 | 7.32 |
| freeze-busy-workers | 10 | 175 | 0.14 | 2.42 | 0 | 0.00 |
| freeze-driver | 14 | 199 | 0.83 | 2.29 | 0 | 0.00 |
| freeze-driver-and-cancel | 14 | 149 | -0.60 | 1.34 | 0 | 0.00 |
| freeze-driver-process | 13 | 218 | 0.96 | 3.38 | 0 | 0.00 |
| freeze-each-driver | 13 | 292 | 6.45 | 13.02 | 5 | 4.10 |
| freeze-etcd-leader | 19 | 226 | 0.48 | 3.91 | 0 | 0.00 |
| freeze-everything | 13 | 128 | 1.86 | 6.87 | 11 | 3.95 |
| freeze-leader-node | 16 | 245 | 1.06 | 3.93 | 0 | 0.00 |
| freeze-nats-server | 12 | 232 | 1.25 | 3.82 | 0 | 0.00 |
| freeze-two-control-nodes | 12 | 114 | 2.84 | 10.95 | 11 | 8.30 |
| freeze-warm-workers | 10 | 249 | 0.67 | 7.09 | 0 | 0.00 |
| full-control-disk | 16 | 210 | -0.09 | 3.99 | 0 | 0.00 |
| full-store | 10 | 95 | 0.53 | 0.78 | 4 | 0.88 |
| full-worker-disks | 12 | 195 | 0.13 | 1.31 | 0 | 0.00 |
| isolate-driver | 15 | 202 | 0.82 | 3.87 | 0 | 0.00 |
| isolate-driver-with-workers | 11 | 175 | 2.04 | 3.80 | 0 | 0.00 |
| isolate-leader-node | 20 | 223 | 0.63 | 3.49 | 0 | 0.00 |
| isolate-workers | 17 | 312 | 1.14 | 13.71 | 0 | 0.00 |
| kill-10%-of-workers | 16 | 239 | 0.07 | 3.98 | 0 | 0.00 |
| kill-70%-of-workers | 13 | 360 | 3.55 | 8.74 | 0 | 0.00 |
| kill-all-control-nodes | 18 | 151 | 4.19 | 8.49 | 18 | 7.06 |
| kill-all-workers | 11 | 140 | 3.63 | 7.21 | 11 | 3.62 |
| kill-busy-workers | 10 | 200 | 0.39 | 3.35 | 0 | 0.00 |
| kill-driver | 11 | 134 | 0.02 | 0.95 | 0 | 0.00 |
| kill-each-driver | 18 | 609 | 6.45 | 13.38 | 1 | 0.06 |
| kill-etcd-leader | 18 | 209 | 0.08 | 3.44 | 0 | 0.00 |
| kill-everything | 12 | 111 | 3.19 | 7.47 | 12 | 6.86 |
| kill-leader-node | 15 | 212 | 0.14 | 3.55 | 0 | 0.00 |
| kill-nats-server | 12 | 181 | -0.13 | 1.36 | 0 | 0.00 |
| kill-two-control-nodes | 11 | 97 | 3.64 | 10.15 | 11 | 9.01 |
| kill-warm-workers | 10 | 256 | 1.64 | 4.50 | 0 | 0.00 |
| long-outage | 35 | 4202 | 8.41 | 40.78 | 16 | 5.54 |
| none | 290 | 3771 | 0.00 | 9.83 | 0 | 0.00 |
| old-disk | 21 | 275 | -0.08 | 2.81 | 0 | 0.00 |
| old-disk-in-blackout | 14 | 150 | 3.08 | 10.24 | 7 | 8.81 |
| old-disk-with-laggard | 14 | 229 | 4.45 | 16.75 | 8 | 8.66 |
| one-way-connections | 14 | 170 | 0.76 | 4.65 | 5 | 3.45 |
| one-way-packets | 13 | 160 | 0.98 | 3.90 | 5 | 2.51 |
| packet-delay | 13 | 173 | 0.60 | 7.03 | 3 | 1.52 |
| packet-loss | 14 | 144 | 0.43 | 3.33 | 7 | 4.95 |
| partition-everyone | 17 | 161 | 3.64 | 8.80 | 17 | 5.83 |
| partition-random-links | 14 | 154 | 0.39 | 4.49 | 9 | 3.29 |
| store-503 | 17 | 226 | 1.84 | 11.44 | 14 | 11.93 |
| store-503-after-acting | 11 | 149 | 2.50 | 6.01 | 9 | 5.14 |
| store-cut | 11 | 130 | 0.16 | 10.11 | 6 | 6.50 |
| store-down | 17 | 171 | 0.85 | 10.09 | 17 | 6.38 |
| store-silent | 17 | 182 | 1.12 | 10.44 | 17 | 10.62 |
| store-slow | 17 | 223 | 1.66 | 12.36 | 14 | 12.69 |
| stored-chips-bit-flips | 2 | 34 | 0.07 | 0.09 | 0 | 0.00 |
| stored-map-bit-flips | 11 | 185 | -0.27 | 0.89 | 0 | 0.00 |
| stored-map-truncation | 10 | 183 | -0.16 | 0.47 | 0 | 0.00 |
| stored-results-bit-flips | 12 | 197 | 0.08 | 1.27 | 1 | 1.52 |
| stored-results-truncation | 13 | 199 | 0.12 | 3.70 | 1 | 0.49 |
| stutter | 15 | 245 | 2.66 | 5.48 | 2 | 5.03 |
| terminate-workers | 11 | 233 | 1.27 | 5.49 | 0 | 0.00 |
| two-at-once | 123 | 1576 | 2.31 | 10.64 | 77 | 9.82 |
| two-empty-disks | 13 | 136 | 5.19 | 10.21 | 10 | 10.58 |
| two-empty-disks-and-slow-deletes | 22 | 4323 | 0.38 | 6.39 | 0 | 0.00 |
| two-old-disks | 11 | 107 | 4.72 | 16.19 | 8 | 9.67 |
| worker-churn | 14 | 370 | 1.13 | 4.09 | 0 | 0.00 |

The imports were of 3.7 M cells, and each fault struck three in either step. Their extra waits, in seconds, are also over an
unharmed census, so they are rough. A store that never gave the graphs back cost 18 s, and 19 s at worst: the import
gives that step up after 15 s. Frozen workers can cost as much.

| Fault | As it writes, median | Worst | As it fills the caches, median | Worst |
|---|--:|--:|--:|--:|
| freeze-70%-of-workers | 19.10 | 21.65 | 2.65 | 15.79 |
| freeze-driver | 3.10 | 3.86 | 2.01 | 14.81 |
| freeze-driver-and-cancel | -3.07 | -1.88 | -1.10 | 3.36 |
| full-worker-disks | 1.36 | 8.28 | 1.06 | 6.17 |
| isolate-workers | 2.02 | 6.25 | 0.24 | 3.50 |
| kill-70%-of-workers | 5.28 | 31.50 | 7.95 | 9.12 |
| kill-all-workers | 6.41 | 7.62 | 10.09 | 11.92 |
| kill-driver | 2.07 | 3.77 | 4.32 | 7.17 |
| kill-each-driver | 25.65 | 28.47 | 23.96 | 30.79 |
| kill-everything | 5.59 | 15.32 | 17.01 | 20.35 |
| kill-nats-server | 8.49 | 12.50 | 0.63 | 0.64 |
| store-503-after-acting | 2.94 | 7.60 | 12.16 | 13.94 |
| store-cut | 2.73 | 6.43 | -0.61 | 10.12 |
| store-down | 1.71 | 3.43 | 6.43 | 12.90 |
| store-silent | 8.70 | 9.91 | 1.99 | 5.31 |
| terminate-workers | 3.67 | 6.65 | 2.81 | 6.68 |

## A control node that stopped itself

In an earlier sweep for release 0.2 (`tests/faults sweep --seed 3`), a control node ended in good order though nobody had signalled it. No job was lost.
It had started etcd, which never served or logged a line, and the node shut down just as it sent that child SIGTERM.

We did not reproduce it. Our reading is that the child hung between `fork` and `exec`, in a library's fork handler. It still had the node's signal
handler, which writes to a pipe that the node reads. Children now start with `_Fork`, which runs no such handlers, and with default signal handlers.
A unit test with a fork handler that hangs failed before the change, and passes now.

## The campaign for release 0.2

No answer was wrong, no job was lost, and no process ended unasked. **But none of the five trials with 1,000 workers in the table passed:**
each broke the harness's limit of a minute. One cause was mended then, and [the others later](#the-campaign-again-before-the-release).

The trials ran on EPYC VMs of 8 cores: up to three small clusters on each, and the others alone. We began on ee1a06a, "Merge: an output
never replaces an input, and Debian 13's lint passes". That led to one fix, "node: idle workers seldom check a silent bucket, so that their
checks cannot keep it down". We then checked that fix, its merge (55ce24d), and the code that we meant to release (655d894), which differs from
the merge only in the command line. No failed trial was run again on the same code.

| Code | Clusters | Seeds | Faults that hit | Jobs | Calls | Broke a promise |
|---|---|---|--:|--:|--:|---|
| ee1a06a | 31 small, of all 12 shapes | from 9131000 | 933 | 60,954 | 731,066 | 4, by slow targets |
| ee1a06a | The suite's story `cores`, three times | 1 | 12 | 2,946 | 29,882 | none |
| ee1a06a | The hostile user | 9131803 | | 2,478 | 23,945 | only goal 25 |
| ee1a06a | 1,000 workers | 9131800 | 20 | 786 | 12,892 | a slow target |
| ee1a06a | 1,000 workers on S3 | 7112000 | 1 | 76 | 4,094 | **stalled**; not audited |
| The fix | 4 small, on S3 | from 9132001 | 90 | 4,689 | 64,197 | none |
| The fix | 1,000 workers on S3, twice | 7112000, 9132802 | 5 | 583 | 8,132 | **both**, by workers slow to rejoin |
| 55ce24d | 4 small | from 9133001 | 96 | 5,704 | 64,637 | none |
| 55ce24d | 1,000 workers | 9133800 | 7 | 239 | 4,416 | two slow targets |
| 655d894 | 6 small | from 9134001 | 120 | 7,097 | 81,717 | none |

The 45 small clusters had 15,328 patch tables and 3,888 labelled maps compared with `verify`'s. So were 1,768 tables of fates, 2,951 of
outlines and 1,548 of links, and 4,514 maps of density, focal metrics or morphology. 57 jobs failed naming an object that had been damaged, and
no other failed unless it was cancelled. Until now faults had met the analyses only by chance, so two new shapes aim at them, and 238 such faults hit.

Under the hostile user the others' p99 went from 0.82 to 3.33 s, and their median from 0.05 to 0.98 s. No worker had more than 596 MiB
resident. The 21 tests of failing sources passed on ee1a06a with a new seed and five moments in place of two; none of those met netCDF's known lapse.

### A thousand workers keep a small store down

Seed 7112000 had stalled before, and a back-off was meant to have cured it. It had not. Before any fault, imports of under a million cells took
85 and 126 s, and 19 jobs were pending when the harness gave up. The gateway's log showed 182,687 reads of the store's identity among 213,571
requests. That is about 450 a second, and nearly all that the harness's proxy can pass.

A worker whose call goes unanswered reads the identity, to tell a long call from a lost store. Each such check that succeeded began the
back-off afresh. And they did succeed, since they had a connection open, while the calls that they were about waited to be accepted. Only a worker
with tasks needs the answer, so the others now ask every 8 s. Setting up the trial then took half a minute in place of five, and every job ended.

That uncovered the next limit. Every worker reads each new map's manifest, and the load imports about one map a second. Workers that had been
killed could not get through to read the identity, and so took no work. A minute after the repair, 997 and 831 of 1,000 had rejoined,
which breaks promise 17. The last came some 20 s later.

The remedy is the one that fetches already have: a worker rests after a slow survey of its maps. With it both seeds held, through 25 faults
that hit and 2,737 jobs. It came too late for the whole suite to be run, and it may delay the warming of very large maps, which we have not
measured. It is in the history, as "cluster: a loader rests after a slow survey". The release has [another remedy](wanted-files.md#maps-of-which-a-worker-holds-nothing).

### Slow targets

A target has tiles of one cell, so that it lasts for a second or two. But one that draws patch metrics then costs about 90 core-seconds.
Six such targets passed the minute on small clusters, which had a third of a machine each. The three that we traced advanced steadily, and took 69 to 99 s;
the other three were at 68 to 75% when the minute ended. All six ended with the right answer.

On 1,000 workers that share 8 cores, two such targets took 62 and 148 s, and one with every metric took 71 s in five passes. There the
control nodes were starved too: NATS fell silent, the ledger missed requests, and the slowest job was taken over twice. We take that for
a lack of processors, but did not show it, since we ran no such trial on more cores. The job of five passes showed a `progress` of 0 until its last.

The suite's story `cores` draws a target of 40 core-seconds while four of its five workers are frozen. Alone on 8 cores it took 30, 31
and 34 s of the 60 allowed, and it once took 62 s on an overloaded machine. We left the limit and the questions as they are.
It also passed the minute in the suite, where eight stories and a compiler shared 32 cores. For a while the stories ran in a stage of their own, which made the suite
longer than 15 minutes. [The target is cheaper now](one-run.md#stages-side-by-side), and they share the machine again.

### On eight machines

There were a Ceph store, three control nodes, three machines with three workers of one or two cores each, and the clients, which ran
`tests/faults load --sweeps` three times side by side. Every history was audited in full, and every promise held.

| Fault, from outside the machines | ee1a06a | The fix | 55ce24d |
|---|--:|--:|--:|
| Power lost on all control nodes, with unsynced writes dropped | 8 | 1 | 2 |
| On one control node | 1 | | 2 |
| On one machine of workers; on all three | 5; 3 | | 0; 1 |
| On the store; on all seven machines at once | | 1; 1 | 1; 0 |
| A control node cut off, one way; both ways | 4; 4 | | 1; 0 |
| A control node and a third of the workers parted from the rest | 1 | | 1 |
| The store cut off from all; from one machine | 5; 0 | 1; 1 | |
| A bit flipped in half of all cached files, 136 files of chips among them | 2 | | 1 |
| Jobs | 6,881 | 3,034 | 2,847 |
| Calls | 67,384 | 33,648 | 28,703 |

This was the first time that the store lost its power. No good disk was taken for an old one. The judge does not time these outside faults, so promise 16
was checked only in the trials.

### Beyond the harness

- **An output could replace its input.** `run m.gpkg --polygons m.gpkg --overwrite` destroyed the map. It is now refused ("cli: an output never replaces an input").
- **A 503 that was neither overload nor outage.** In a rehearsal, a job with polygons was refused for now because its map was replaced during the call, and the
  next try was accepted. [The node now tries again itself](#the-released-code).
- `change` gave the same result with its second map in nine other formats. It refused one that was shifted, flipped, cut short or in another CRS.
- A job that kept four outputs while nodes were killed gave `verify`'s rows and cells, and the same Parquet bytes from each node. With a `grain_side` of 256,
  a map's second overview is at 1:16 and not 1:32.

## A fork that the harness did not need

The faults that damage caches did so in a child process, for fear that Python's lock would delay them until the target had ended.
Since the target's own files go first, that is only about 25 files on a small cluster. We ran both forms with the same seeds, on 8 cores.

| | Hits, with the fork | Without | Median time to strike, with the fork | Without |
|---|--:|--:|--:|--:|
| One small cluster, twice | 24 of 25 | 24 of 25 | 0.02 and 0.03 s | 0.01 and 0.01 s |
| Four small clusters at once | 20 of 22 | 20 of 22 | 0.22 and 0.44 s | 0.03 and 0.06 s |
| 1,000 workers | 10 of 10 | 10 of 11 | 0.33 s | 0.35 s |

The fork itself was the slower part, most of all on a busy machine, so it is gone. The damage and the seeds' draws are the same.

## The campaign again, before the release

We took up the failed seeds first, and asked whether they showed a fault of the system or only a lack of processors. It was mostly the system.

### Where 8 cores went

We ran seed 9133800 once more on the old code, only to profile it. It failed at the same two targets. One of them cost 95 core-seconds and took 104 s.
The machine had 830 core-seconds in that time, but all the answers that were used add up to 116. Then we measured the parts alone, on 1,000 workers.

| | Cost | Then |
|---|---|---|
| An idle cluster | 1.8 cores | Left |
| Each import of a map of one pack | 8 core-seconds, because 648 workers each built the same index | Only the shard with the pack's corner wants it. |
| The target's tiles of one cell | 41% of their time in `malloc` and `free` | [A task keeps its small blocks](processor-accounts.md#the-lock). The target now costs 40 to 60 core-seconds. |
| The target, with no load and no fault | 31 s and 227 core-seconds, for 90 that were used. 3,769 leaves ran to their end, and 2,890 were needed. | Left. Where every core is busy, every part looks like a straggler and gets a copy. |

We had guessed that medians made this target slow, but it has none.

### A storm that the slow targets had hidden

With those changes the same seed got past its slow targets, and failed at its nineteenth fault. All control nodes were frozen for 6 s, and the cluster then
did nothing for 115 s. Workers used 7.5 cores, over half of that in the kernel. We first took it for a lack of back-off.

That fault alone brought the storm back at the sixth try, and a profile showed workers that spun inside libnats while they connected.
One worker and a listener that greets it and then falls silent were enough to show it: the worker used a whole core, grew by 0.7 MB a second, and ignored SIGTERM.
[That is mended](engine-lanes.md#a-handshake-that-never-ended), also with TLS.

### The runs that led there

Each had an EPYC VM of 8 cores to itself. The table leaves out [the runs on the fork](#a-fork-that-the-harness-did-not-need), in which every promise held.

| Code | Clusters | Seeds | Faults that hit | Jobs | Broke a promise |
|---|---|---|--:|--:|---|
| That of the first campaign | 1,000 workers | 9133800 | 7 | 324 | **two slow targets** |
| | The hostile user, in the old trial and the new | 1 | | 2,076 | goal 25; in the new one, **17 too** |
| With the remedy for manifests | 1,000 workers on S3, twice | 7112000, 9132802 | 25 | 1,572 | none |
| | Eight machines, in a rehearsal | | 6 | 2,986 | none |
| With most of the later changes | 4 small | from 9153201 | 127 | 7,534 | none |
| | 1,000 workers, once on S3 | 9131800, 9132802 | 32 | 1,384 | none |
| | 1,000 workers; then only freezes of the control nodes | 9133800 | 25 | 631 | **both**, by the storm |
| | The hostile user | 9153503 | | 2,010 | goal 25; **24**, by [the known 503](#beyond-the-harness) |
| With the handshake mended | Those two trials of the storm | 9133800 | 30 | 949 | none, but one target took 59.7 s |
| | 1,000 workers on S3, with twelve other faults | 9154601 | 12 | 396 | none |

### The released code

We ran the whole campaign on 78fe6ab, "Merge: version 0.2.0, and a store that it wrote". It led to one fix, "control: polygons are placed again if their map is
replaced meanwhile, where the job was refused", so we repeated a part on that (7faee24). The rows called "between" have one or two small changes more than 78fe6ab.
**No answer was wrong, no job was lost, no process ended unasked, and every trial with 1,000 workers passed.** No failed trial was run again on the same code.

| Code | Clusters, each on 8 cores unless it says so | Seeds | Faults that hit | Jobs | Broke a promise |
|---|---|---|--:|--:|---|
| 78fe6ab | 22 small, of all 12 shapes | from 9161001 | 627 | 35,204 | none |
| | 6 of 1,000 workers, 3 of them on S3 | the four that had failed, 9161001, 9161002 | 95 | 4,714 | none |
| | The hostile user | 9161003 | | 2,057 | goal 25; **24** |
| | Eight machines | | 21 | 6,819 | none |
| Between | 2 small; 1,000 workers on S3 | from 9163001 | 52 | 3,274 | none |
| | 1,000 workers, on 32 cores | 9133800 | 20 | 406 | none |
| | The hostile user, on 32 cores | 9162001 | | 2,052 | **24** |
| 7faee24 | 5 small | from 9165001 | 101 | 4,344 | none |
| | 2 of 1,000 workers, one on S3 | 9133800, 7112000 | 32 | 1,475 | none |
| | The hostile user | 9161003 | | 2,061 | goal 25 |
| | The hostile user, on 32 cores | 9162001 | | 2,053 | none |
| | Eight machines | | 8 | 2,321 | none |

The 22 small clusters met 134 kinds of fault, counting combinations. They had 6,993 patch tables, 1,712 labelled maps and 4,805 outputs of other analyses compared with `verify`'s.
The 23 tests of failing sources passed on 78fe6ab, with a new seed and five moments. An earlier seed had met netCDF's known lapse once.

**1,000 workers pass on 8 cores with little to spare.** One target took 58 s, and one of 4 core-seconds took 47 s with no fault of its own, just after a partition.
We did not trace those. On 32 cores no target took over 9 s, and on the small clusters none took over 16 s outside the long outages.
In six of the eight such trials on S3 with the usual list, `kill-warm-workers` came after its target's end in all four tries, and in one of them two other faults did too.

**The hostile user.** Each of our three runs before the fix refused one analyst once: her polygons were being checked while the map was replaced. We had called that a false alarm, but
his attack stretched one such call to 1.2 s, so he shared the blame. We left the judge as it was. After the fix, the others' p99 went from 0.84 to 1.40 s on 32 cores, and from 0.73 to 2.90 s on 8.

**On eight machines,** laid out as before, every history was audited in full. No good disk was taken for an old one.

| Fault, from outside the machines | 78fe6ab | 7faee24 |
|---|--:|--:|
| Power lost on all control nodes, with unsynced writes dropped; on one | 4; 2 | 2; 0 |
| On one machine of workers; on all three | 1; 1 | 0; 1 |
| On the store; on all seven machines | 1; 1 | 1; 0 |
| A control node cut off, one way; both ways | 2; 1 | 1; 1 |
| A control node and a third of the workers parted from the rest | 2 | 1 |
| All control nodes parted from each other; all frozen | 1; 1 | |
| The store cut off from all; from one machine | 1; 1 | 1; 0 |
| A bit flipped in half of all cached files | 2 | |

### Beyond the harness, again

- **Outputs could still replace inputs.** Of 51 ways to name an input as an output, 23 destroyed it: members of VRTs, tiles, GDAL's prefixes such as `GPKG:`,
  a shapefile's parts, a legend and an imported map's manifest. All are now refused.
- **A changed format.** A store from before the shared vertices gave 500 for a job's polygons. The test of upgrades notices that too, and its sample of the unreleased 0.2 was written again.
- 1,172 random questions had `verify`'s answers, on a cluster and from an import. Most had regions and medians, which NumPy confirmed for areas. The maps came from S3 as tiles in six
  layouts of TIFF, and 468 nodes were killed meanwhile.
- 260 hand-made TIFFs with shared, overlapping, missing or misplaced blocks gave the same answer or a refusal, from a disk and over HTTP alike.
- Compressed results were the same for curl, Python and Node.js, and under 17 forms of `Accept-Encoding`. A damaged one never passed for whole.

### Four checks that had become weaker

Faults aim at an import's manifest, which is its last step. `no-answer` holds the import there until the store gives out no packs. `test_caches.py` covers a dead pool during an
import and a job. The simulator still revives control nodes before it looks for garbage, but only after every job has ended, and only up to the two that the collector needs.
