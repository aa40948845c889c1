# The fault campaign

**The problem.** The unit tests and the simulator are written by people who know the code, and they
run few real processes. We wanted a check that knows only what a user knows: the documents, the command
line and the HTTP API. [docs/promises.md](../docs/promises.md) has the promises and the method.

All times are from a 32-core Xeon VM that was shared with builds, fuzzers and simulations, at load
averages of up to 400, ours included. The clusters were held to 12 of its cores. Read the waits as
upper bounds.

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

After 65b7c65, workers began to drop a dead lead's tasks and spare copies to thin out. In this table only
the last row has those changes, and it has neither S3 nor 1,000 workers.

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
   1,000 workers the fault in the caches never counted as a hit.

**The false alarm.** A control node answered 503 for ever after a partition, and twice a worker fell
silent. We reported the first as a bug, and reproduced it within nine faults. But it came only in
trials with clock jumps. libfaketime shifts every absolute `timerfd_settime`, even on the monotonic
clock, and that is how Asio arms a timer that is already due. Alone, the call failed or never fired.
With that one call passed through (`true_timers.cpp`), the same binary held through 176 clock jumps
and partitions. The clock rows below were measured before that.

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

## What each fault cost

From the first run. The extra wait is the target's, over the median unharmed target of the same
cluster (0.75 s overall), so the `none` row shows the noise. Where the target ended only after the
repair, the wait is mostly the length that we gave the fault, and the last column is the one to read.
A negative figure is a job that ended early, cancelled or failed on damage, or just noise.

| Fault | Episodes | Jobs in flight | Extra wait, median (s) | Worst (s) | Ended only after repair | Worst after repair (s) |
|---|--:|--:|--:|--:|--:|--:|
| cache-bit-flips | 14 | 213 | 0.17 | 0.51 | 0 | 0.00 |
| cache-truncation | 18 | 259 | -0.01 | 0.49 | 0 | 0.00 |
| clock-jump-driver | 53 | 838 | 0.09 | 1.47 | 0 | 0.00 |
| clock-jump-everywhere | 49 | 842 | 0.08 | 1.19 | 0 | 0.00 |
| empty-disk | 14 | 182 | 0.25 | 1.56 | 0 | 0.00 |
| empty-disk-in-blackout | 12 | 128 | 2.28 | 2.99 | 1 | 0.49 |
| empty-disk-with-laggard | 11 | 228 | 0.56 | 7.18 | 4 | 2.17 |
| four-at-once | 127 | 1501 | 3.03 | 16.10 | 87 | 3.62 |
| freeze-10%-of-workers | 15 | 239 | 0.15 | 1.29 | 0 | 0.00 |
| freeze-70%-of-workers | 16 | 267 | 1.43 | 4.75 | 0 | 0.00 |
| freeze-all-control-nodes | 14 | 127 | 3.25 | 7.29 | 14 | 1.91 |
| freeze-all-workers | 15 | 184 | 3.61 | 7.31 | 15 | 2.45 |
| freeze-busy-workers | 13 | 218 | 0.34 | 1.12 | 0 | 0.00 |
| freeze-driver | 14 | 187 | 0.90 | 1.64 | 0 | 0.00 |
| freeze-driver-and-cancel | 11 | 145 | -0.38 | 0.12 | 0 | 0.00 |
| freeze-driver-process | 16 | 166 | 0.75 | 2.31 | 0 | 0.00 |
| freeze-etcd-leader | 15 | 164 | 0.13 | 0.65 | 0 | 0.00 |
| freeze-everything | 17 | 150 | 3.27 | 9.82 | 17 | 5.02 |
| freeze-leader-node | 11 | 95 | 0.65 | 1.64 | 0 | 0.00 |
| freeze-nats-server | 14 | 227 | 0.36 | 2.01 | 0 | 0.00 |
| freeze-two-control-nodes | 17 | 160 | 4.08 | 8.49 | 12 | 2.48 |
| full-control-disk | 10 | 161 | 0.08 | 1.14 | 0 | 0.00 |
| full-store | 14 | 168 | 0.56 | 6.10 | 9 | 0.93 |
| full-worker-disks | 15 | 283 | -0.01 | 0.86 | 0 | 0.00 |
| isolate-driver | 9 | 123 | 0.85 | 1.54 | 0 | 0.00 |
| isolate-driver-with-workers | 12 | 144 | 0.97 | 2.25 | 0 | 0.00 |
| isolate-leader-node | 17 | 177 | 0.58 | 2.05 | 0 | 0.00 |
| isolate-workers | 14 | 250 | 0.66 | 1.58 | 0 | 0.00 |
| kill-10%-of-workers | 15 | 253 | 0.12 | 3.08 | 0 | 0.00 |
| kill-70%-of-workers | 19 | 386 | 1.62 | 6.09 | 0 | 0.00 |
| kill-all-control-nodes | 16 | 141 | 2.88 | 10.54 | 16 | 6.11 |
| kill-all-workers | 14 | 170 | 2.36 | 7.92 | 14 | 1.73 |
| kill-busy-workers | 12 | 198 | 0.15 | 1.47 | 0 | 0.00 |
| kill-driver | 11 | 174 | 0.80 | 2.37 | 0 | 0.00 |
| kill-etcd-leader | 16 | 164 | 0.11 | 2.01 | 0 | 0.00 |
| kill-everything | 8 | 69 | 2.79 | 8.56 | 8 | 3.00 |
| kill-leader-node | 16 | 226 | 0.24 | 1.12 | 0 | 0.00 |
| kill-nats-server | 12 | 150 | 0.23 | 1.63 | 0 | 0.00 |
| kill-two-control-nodes | 11 | 103 | 3.12 | 7.02 | 11 | 5.41 |
| long-outage | 31 | 4389 | 5.40 | 44.18 | 15 | 6.67 |
| none | 257 | 2354 | 0.00 | 3.06 | 0 | 0.00 |
| old-disk | 16 | 197 | 0.30 | 1.67 | 0 | 0.00 |
| old-disk-in-blackout | 16 | 162 | 1.81 | 4.03 | 5 | 0.81 |
| old-disk-with-laggard | 13 | 224 | 0.22 | 8.66 | 4 | 2.20 |
| one-way-connections | 15 | 190 | 0.70 | 5.07 | 1 | 1.23 |
| one-way-packets | 16 | 155 | 0.63 | 1.88 | 2 | 0.26 |
| packet-delay | 21 | 213 | 0.19 | 3.14 | 2 | 0.81 |
| packet-loss | 16 | 183 | 0.13 | 3.33 | 5 | 0.28 |
| partition-everyone | 14 | 131 | 4.16 | 7.62 | 14 | 5.32 |
| partition-random-links | 15 | 189 | 0.93 | 4.87 | 3 | 1.04 |
| store-503 | 14 | 137 | 0.60 | 5.24 | 13 | 1.89 |
| store-503-after-acting | 14 | 157 | 0.78 | 5.96 | 11 | 3.30 |
| store-cut | 14 | 125 | -0.48 | 0.60 | 2 | 0.65 |
| store-down | 14 | 144 | 1.83 | 9.51 | 14 | 5.89 |
| store-silent | 14 | 128 | 1.21 | 8.90 | 14 | 3.80 |
| store-slow | 14 | 172 | 1.93 | 6.93 | 13 | 2.86 |
| stored-map-bit-flips | 8 | 116 | -0.03 | 0.31 | 0 | 0.00 |
| stored-map-truncation | 12 | 185 | -0.08 | 0.85 | 0 | 0.00 |
| stored-results-bit-flips | 12 | 200 | -0.04 | 0.29 | 0 | 0.00 |
| stored-results-truncation | 12 | 174 | 0.02 | 0.26 | 0 | 0.00 |
| stutter | 9 | 123 | 1.27 | 3.00 | 0 | 0.00 |
| terminate-workers | 15 | 246 | 0.48 | 3.30 | 0 | 0.00 |
| two-at-once | 100 | 1208 | 2.10 | 12.56 | 57 | 3.62 |
| two-empty-disks | 17 | 146 | 4.09 | 8.02 | 13 | 6.99 |
| two-old-disks | 10 | 86 | 4.21 | 8.15 | 7 | 6.22 |
| worker-churn | 18 | 471 | 0.71 | 2.75 | 0 | 0.00 |
