# The slowest part

A habitat job on the planet took 1.5 to 7.6 s for 0.17 s of the cores' work, and a burst left half of the cores idle.
We blamed the building of further copies. Traces showed cities: three leaves in a hundred took 30 times as long as the rest, and a burst waited for the three machines that owned one.
Such shards are now cut further, and pools are twice as large. A burst now waits for the control nodes.

The large runs had 100 workers of 8 cores, whose speeds differ by a factor of two. One build had switches for the rival rules, so that they could take turns on one cluster.
Each of its 31 answers on the planet equalled the one from the cells. [The planet](planet.md) has the figures of the finished code.

## The planet

Before we had a trace, we read the code for ways in which a job could be slowed, and mended three.

| Suspect | Remedy | Habitat jobs with it, s | Without, s |
|---|---|--:|--:|
| Builds fill every core that has no leaf at that instant | Further copies pause while a large job passes | 1.6 to 2.6, of 5 | 1.9 to 2.3, of 5 |
| All answers pass one control node, whose link carries 300 MB a second at most | Long answers take turns at all lanes | 1.3 to 1.8, of 9 | 1.4 to 2.3, of 6 |
| A backup is lost, or lands on a cold worker | The first backup is referred like any task | No job of 25 took over 2.6 | 7.6 once in 20, in the run before |

**None was the main cause.** The pause showed no gain at all, though that turn was unfair to it: only its jobs still met packs without an index.
We kept it because a build also takes from a leaf on the same physical core, which no priority prevents. That is a reason, and not a measurement.
The lanes gained about 0.3 s in the median. A job's answers were 12 to 122 MB, depending on the reclass.

The third was a real defect. A straggler that pulled the backup of its own task dropped it in silence. Any other member took it even without the shard,
and if the original was still waiting for a core, the lead called that one off in favour of the cold worker. We believe that this was the job of 7.6 s, but did not trace it.

The trace of a job of 1.55 s, in seconds from its start:

| | Median | 90% | 99% | Last |
|---|--:|--:|--:|--:|
| A leaf reaches its worker | 0.21 | 0.41 | 0.53 | 0.82 |
| It is done | 0.25 | 0.47 | 0.86 | 1.45 |
| Its processor time | 0.018 | 0.05 | 0.61 | 1.04 |

The same 120 of 4,096 leaves were dear in every job, and most of their 54 packs were solid city. The planet's shards are [cut by area](wanted-files.md#keeping-what-was-imported),
and we had assumed that their differences cancel. They do for a pool, but a job waits for its longest leaf.

| Option | Why, or why not |
|---|---|
| Cut the shards by cost | The import could no longer leave the first copy where it belongs. |
| More leaves in every shard | Sixteen times the tasks, for the sake of 3% of them. |
| Run the dear leaves first | They would still take a second. |
| **More leaves only in a costly shard** | Built. The shards stay, and one of solid city gets about 18 leaves, cut by cost, under a lead of its own. |

We nearly built it with the wrong costs. Our first guess was that the cost of a pack had too low a ceiling. Importing four of the dear shards showed that a city stays below it,
at 6.6 times farmland, while its fold takes 35 times as long. The leaves now follow the square of that cost.

The root also spent 40 to 110 ms on its plan, because each level of cuts asked for the cost of all 445,000 packs again. With a table it takes 8 to 19 ms.

## Bursts

In the earlier bursts of 250 jobs, a shard's leaf took from 23 to 160 ms. The costliest was last in 93 jobs, and it alone kept its three machines busy for 1.7 s of the 2.1.

| Option | Why, or why not |
|---|---|
| A steeper cost for cities | All kinds of job share the shards, and for those that label cells a city costs only twice as much. |
| 128 pools | [Raced before](fewer-messages.md#the-rivals). It doubles the messages and the queues. |
| **A seat for two cores, in place of four** | Built. At 800 cores a pool has six machines, and a machine four pools. Smaller clusters get more pools of the same size. |

The costliest shard was then last in 29 to 39 jobs. But three bursts took 2.34, 1.97 and 1.91 s, against 2.05 to 2.10 before on other machines, which is no clear gain.
The limit had moved: the control nodes used six of their eight cores, a call to etcd took 25 ms, and a write waited 80 ms with its batch.
On a smaller cluster, 37% of a control node's busy time was etcd, 28% our own process, 17% NATS and 12% the network's tunnel.

We kept the seats for the sake of lost machines. A pool of three that loses two cannot carry a load of 70%, and when a tenth of the machines die, that befalls about two pools of 64.
The price is six copies of each map where the disks have room. The planet stops at about four, so a third of its tasks are always referred. They go to the least busy worker that has the shard.

## A small window in a burst

Its leaves went to any free worker, which read the cells from the store. In 49 windows, those that read ran for 98 ms in the median, and the others for 13.
Such a leaf now names its shard's owners, and is referred to one. In the large run none of 20 read the store, and they ran for 7 to 139 ms.

**They still waited up to 0.75 s, against a target of 0.3,** because the quicker workers now saturate the control nodes. A window needs four calls to the ledger in a row:
its submission, its ending, the check of the token and the read of its record. Keeping fresh results in memory would save only the 8 ms of one read from the store, so we did not build it.
The next thing to try is to check the token within the read of the record.

Our first version of the referral did nothing. A worker that had all that it wanted of a map took any leaf of it without looking, which is right only for its own pools. We saw it because we timed it.

## Control nodes that fail

`bench/recovery.py` ran once on a quiet machine of 8 cores, with long answers on all lanes. These are the worst extra waits of 136 jobs, and every answer was right.

| Fault | Seconds |
|---|--:|
| A control node is killed, frozen, isolated or unplugged, or its etcd or NATS freezes | 0.1 to 1.1 |
| It comes back | 0.04 to 0.8 |
| It loses only the store | 1.1, 1.4 |
| A whole pool of five workers loses only the store | 1.9, **2.4** |

The last misses the target of 2 s, for [the known reason](recovery.md#what-still-misses-the-target): the first call fails only after 2.2 s, and the pool's other workers have taken the backups by then.
