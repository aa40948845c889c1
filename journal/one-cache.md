# One cache, for any number of maps

A worker keeps in memory whatever saves most time for its bytes, reads single blocks from its disk, and ranks its maps by their use.
All 40 years of a series are now indexed, where 16 were. With too little room, a steady load takes under a third of the processor time that it did.

The figures are from `bench/caches.py`, against 8e20cdbb. Each ran once, on four cores of a machine that was busy with other work.

## The memory

Summaries, blocks and answers differ a thousandfold in the time that a byte of them saves.

| Option | Why, or why not |
|---|---|
| A list of the latest for each kind, as `Recent` is | Each needs a budget that somebody must guess. It searches a list, and threads that miss together all do the work. |
| One cache that drops the oldest | A scan of a whole map pushes out every summary. Not built. |
| GreedyDual-Size-Frequency | It weighs cost and size, but admits everything. Values that are asked for in turn and do not all fit are each dropped just before their use. Not built. |
| **The same, but a newcomer must be worth twice its victims** | Built (`base/memo.h`). Of 20 equal values asked for in turn, with room for 10, it hits 10 in every round. |

Worth fades with the bytes that are offered, not with the clock, so an idle night forgets nothing. Those who miss together wait for one builder, but only for 250 ms.
A builder may hang, be called off, or belong to a user of low priority. Its error is not passed on either, since it may be only that user's limit.

`Recent` is still used for import sources, which hold temporary files, and for the control nodes' sets and pictures.

## Single blocks

A farm in 40 years spent 38% of the worker's time on reading and checking whole packs, for one block in 256. A stored pack has two checksums and no offsets.

| Option | Why, or why not |
|---|---|
| A new stored form with a table of blocks | Maps that are stored already would stay slow, and we would have two readers for ever. |
| A table beside each cached copy | A store in a folder has no copies. |
| **A table in memory, made whenever a whole pack has been checked** | Built. It takes 4 KB a pack. After a restart, each pack is read whole once. |

A block that is read for the third time is also kept decompressed. A farm in 40 years took the worker 34.8 ms, and takes 10.0. That includes a cheaper report and
direct dispatch, which came at the same time. We did not measure each alone.

A map in degrees weighs its rows in bands, of which a process keeps 5,450. But 81 maps of 155,000 rows have 12,300. Maps on one grid now share one `Ground`.

## The disk

The loader knew 16 maps, and put first whichever a large job had used last. Under a mixed load that order changed with every job, so a full cache never stopped loading.
Now a map passes another only if it is used twice as much (`cluster/map_order.h`). Queries count as use too.

Two workers with 80 MiB each got jobs on 40 maps, by Zipf's law:

| | Workers' core-seconds: first 150 jobs; next 150 | Of which the jobs' | MB that a job fetched |
|---|--:|--:|--:|
| The last used first | 72; 67 | 8; 8 | 1.04; 1.18 |
| **By use** | 36; 19 | 8; 6 | 0.93; 0.32 |

The price: after heavy use of one map, another needs some minutes to displace it.

By arithmetic, four copies of a country's 40 years overfill eight default caches. Chips, regions' folds and a busy place from another pool all came after those copies, and would never have had room.
So the first copies' chips now come before further copies, and both stop at three quarters of the cache. Only a unit test covers that.
