# Workers that were too busy to warm their caches

**The problem.** The loader used only cores that no leaf needed. A job on a cold cache costs about five times as much, so a load that needs a third of the cores
when warm fills all of them when cold. No index was then built for as long as the load lasted.

## What we chose

When two different jobs miss the cache within 3 s, the worker loads *first copies* beside its leaves for the next 3 s: one fetch and one build for each core.
Those threads are charged to nobody. The loader's own account is overdrawn after 5 s, and would then get 1/28 of a leaf's share.

Not built, and why:

- *Always load beside the leaves.* The first job on a new map would pay for indexes that it cannot use. A lone job still has all the cores.
- *Build the index in the leaf that misses it.* That job then waits for the build, and so does every job behind it. It may also run on a worker that will not keep the shard.
- *Further copies too.* They make no job cheaper.

Small jobs count as misses too, since a cluster that only answers queries has no others.

## Measured

Three control nodes and nine one-core workers on a mock bucket, with the workers on two cores. Twelve users sent jobs in bursts, on three maps of 805, 201 and 67 million cells.
All workers were then restarted with empty caches. Every result was compared with `verify`. The two programs ran in turns, on a machine that was busy with other work.

| Jobs a second | | `warm` of the largest map, after each 15 s | Unfinished jobs | Median wait in the last 15 s |
|--:|---|--:|--:|--:|
| 10 | 0.3.0 | 18%, 18%, 18% | 86, 103, 152 | 7.7 s |
| 10 | Now | 45%, 77%, 83% | 86, 109, 92 | 4.4 s |
| 7 | 0.3.0 | 41%, 54% | 14, 4 | 0.6 s |
| 7 | Now | 43%, 89% | 25, 11 | 0.8 s |

Each ran once, and no result was wrong. The caches now warm while the load lasts, but on two crowded cores the backlog had only begun to shrink after 45 s.
At the lower rate the old loader found enough idle time, and the share costs waiting while the indexes are built: a median of 2.1 s for 1.2 in the first 15 s.

We ran it again with the nine workers on one core, at 4 jobs a second, once each. These are the median waits of each 15 s, in seconds. The builds differ in other work too.

| | |
|---|---|
| With [maps ranked by use](one-cache.md) | 10.5, 17.2, 13.0, 4.6 |
| **Also no pause for the first 100 ms of a read, while jobs miss the cache** | 5.4, 6.8, 2.8, 1.1, 0.60, 0.46 |
| The same, in a rival that sends jobs' tasks straight to their homes | 1.6, 1.5, 0.80, 0.74, 0.34 |

**Test.** The script `WhileJobAfterJobMissesTheCache…` in `shard_loader.txt`.

## The first question

On empty caches, a farm read its 40 manifests and 40 packs in turn, after the control node had read the same manifests. Now each step reads all at once.
One manifest goes first, so that 40 sandboxes are not asked the same question about its projection. Threads that want the same pack share one read.

With `bench/caches.py farms`, on a bucket of 60 ms, in seconds. The machine was busy with other work.

| | With a cold control node too | Only the worker is cold |
|---|--:|--:|
| 8e20cdbb | 6.10 | 3.84, 3.58 |
| **Side by side** | 0.67 | 0.44, 0.59 |

## Single blocks

At first we kept whole packs, since a megabyte takes less time than a round trip. That holds for one question. But 200 a second, in 20 years each, would fetch 5 GB a second.

A stored pack has neither offsets nor a checksum for one block.

| Option | Why, or why not |
|---|---|
| A new form of pack, with a table in front | Two readers for ever. |
| All tables in the manifest | One round trip fewer, but 2 MB for each map, and 600 MB for the planet. |
| **A table beside each pack, in a bucket** | Built. It takes 3 KB, and is written at the same time as the pack. Without it, the pack is read whole. |

A leaf fetches the tables, and then the ranges, for all its maps and polygons at once. The blocks stay in memory. At a pack's third miss the loader fetches all of it, ahead of its list, so busy places are warm first.

With `bench/caches.py farms`, in turns, a farm's 40 years on an empty cache took 0.54, 0.36 and 0.33 s, against 0.73, 0.59 and 0.48 with whole packs. That bucket has no limit on its bandwidth.

## Losing half of the workers

On real machines, that left 30 to 95% of the small questions refused for a minute, with cores idle. Half of all pieces were cold, and each held a core's place for 0.2 s. Now:

- A small query's leaf gives up its place and its credit while it waits for the store, and its thread does not count. That holds for eight leaves a core. It is hedged 0.5 s later.
- A control node lets more pieces out, in proportion to the share that lately read the store.
- Meanwhile large queries get a quarter of the cores, and stay with the keeper, which needs their packs anyway.
- A question with `mesh_cbc` fetches its whole packs side by side.

`bench/small_caches.py half --cores 1 --delay 0.25 --rate 40 --years 3 --room 0.8` asks 1,182 small questions in the 30 s after the loss. These ran in turns, on four cores of a machine with a load of 85 to 140:

| | Refused | Median wait, s | p99 of the answered, s |
|---|--:|--:|--:|
| Before | 312, 346, 343 | 0.52, 0.59, 0.63 | 5.1, 4.8, 5.5 |
| **After** | 46, 0, 53 | 0.03, 0.04, 0.06 | 5.7, 5.8, 7.1 |

**The p99 of 2 s is still missed, and is longer than before.** In one traced run, the stall came 5 to 8 s after the loss, when the dead were forgotten and a backlog of large queries reached the survivors. We did not find its whole cause.

The changes were not measured one by one. Without the second, one run refused 759 after the loss; but on empty caches it answered all with a p99 of 0.9 s, where 163 had gone unanswered.
A further run of the final version, with a fault test on the same cores, left 380 unanswered.

## The first job after an import

With [shards of equal area](shared-shards.md), an import writes each pack in the right pool. That alone hardly helped: the first job read 48% of the map from the store, against 58% before.
Any member could take a leaf, and the census cuts a shard differently from the import. When both went to the keeper of the shard's first copy, it read 10% (`bench/caches.py import`, once each).
But [that patch](rivals/import-to-first-copies.patch) applies on top of `rivals/no-queues.patch`, and jobs still use the queues.

So now the worker that pulls an import's leaf refers it to the keeper. One that waits there for 250 ms is offered to others, as any leaf is. In three turns with 0.3.0, the first job read 2, 8 and 10% of the map, against 60, 58 and 60.
It waited 1.64, 1.46 and 1.48 s, against 2.67, 3.09 and 3.14. That is half, and **the target was a quarter:** the job still labels every cell, on a busy machine.
Two versions before this gained nothing, and passed every test: a job's lead does not know the workers at first, and then the decoder dropped referrals without a map. With 16 pools or more, a map outside a series is cut by cost, and misses this gain.

## Building an index once

[A rival](rivals/index-through-the-store.patch), against 737ac934, puts each index in the store, where the other members of the pool look first. With `bench/caches.py import`, eight workers made four copies of
1.07 G cells. That and the first job took **13.4 core-seconds, against 37.9**, once each.

It wins on processor time, and we still left it out. First copies, which are what jobs wait for after an import, come no sooner, and further copies use idle cores. The store would hold up to seven times the bytes, which quotas,
backups and the collector do not know of, and a late write would leave part of a purged map there. Passing indexes between workers avoids that, but they reach each other only through the lanes that carry queries. We did not build it.

## Growing fourfold

Further copies now wait until the pools have stood still for 3 s. That gained next to nothing: going from 4 workers to 16 left 4.6 times the map in new files, against 4.7 (`bench/caches.py growth`).
Three of those are the new workers' own shards, in four copies, and the rest are margins, which are large on a map of 36 packs.

The margins of further copies now wait until the map is used, which left 3.8 times. [Small caches](small-caches.md) has the rest: a series gets only two copies, and former owners answer until the new ones are warm.
