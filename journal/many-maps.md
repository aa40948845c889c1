# Many maps

**Problem:** with thousands of maps, every poll of the ledger made etcd read all their records, and small queries waited behind the polls.
**Choice:** most polls leave out the maps and the trash. Whoever writes one of those also writes the key `live/named`, and a node that sees it change polls everything.
**Result:** with 5,000 maps, the p99 of a small query fell to a third. The control nodes still use twice the processor time that they use with 20 maps.

## The options

etcd filters by `min_mod_revision` only after it has read each value of the range, so a poll that finds nothing costs as much as one that finds everything. Only the last option was built.

| Option | Against |
|---|---|
| A watch | Its events have no second member's confirmation ([a damaged ledger](damaged-ledger.md)), and a query still needs a read to know that the watch is current. |
| Account for each revision by the other keys that changed | An import's end writes a job and a map at one revision, and heartbeats overwrite each other. |
| Move the maps out of `live/` | It changes what earlier releases have stored. |
| **One key that every write of a map also writes** | A write that forgets it would leave a node with an old map. So it is added in the one function that all of a node's transactions pass, for any live key that a short poll does not read. |

Under 300 maps nothing changes. While names keep changing, polls stay whole, and one in a hundred is whole anyway, for keys that were damaged or changed by hand.

Three smaller costs went at the same time, and were not timed apart. The search for records of earlier releases walked all maps at each poll and each probe. The list of folders for the workers was made anew at each revision.
And a node remembered only 400 manifests, in a list that it searched from the front. It now keeps 10,000 in a hash table.

## Figures

`bench/many_maps.py --rate 50 --seconds 6`, with a job each second. Three control nodes and two workers shared four cores with other work, at a load of about 150 on 32 cores. The two programs ran in turns, three times each, and each run had two phases.

| | p50, ms | p99, ms | etcd, core-ms a query | Control nodes, the same |
|---|--:|--:|--:|--:|
| 5,000 maps, before | 17 to 39 | 251 to 564 | 34 to 40 | 11 to 13 |
| 5,000 maps, after | 12 to 14 | 60 to 131 | 32 to 36 | 12 to 14 |
| 20 maps, after, one run | 8 | 39 to 54 | 14 to 15 | 5 to 6 |

The guess was that the processor time would fall to that of 20 maps, and it hardly moved. A run of a minute showed no decline, and had p99s of 70 to 223 ms.
Each run began with a restart, after which every collector visits all 10,000 folders of maps and results, and reads the ledger for each. That may take whatever the polls gave up, but it is unproven. Next, measure once that sweep has ended.

## Quotas

A world atlas has 80 layers and 2 TB, and often one owner. The default of 1 TiB a user did not hold that, so it is 4 TiB, for the maps and for the trash. One user may have 5,000 maps in place of 2,500.
A world grid of 10 m has about 450,000 packs, within the limit of 600,000. By the size of an entry, its manifest takes 25 MB of a worker's memory, of the 96 MB for open maps. Histories need no manifest, but a query that tables answer still opens one for each year.
