# Stored tables

**Problem:** a census of a large place cost one fold for each pack, and each worker built those for itself. From empty caches, nine years of 2 G cells took 5.3 s and read 1.5 GB.
**Choice:** the index job stores the totals for every set of classes, and a census reads one entry for each of its own.

The patches of a class depend only on which of the map's classes it holds, and on the connectivity. Eleven classes have 4,094 such sets.
A [fold](folds.md) already says what becomes of a small patch under each of them. Joining folds along their seams, and folding away the hubs that have left the rim, does that for a whole map.

All times below are processor time on a Zen 4 machine that was busy with other work, so the same build varied by a third.

## What is stored

| Option | For | Against |
|---|---|---|
| Store each pack's fold | No new algebra. | Fetching one only ties with labeling its cells, it doubles the store, and the planet still costs a fold for each pack. |
| A plain census for each set | No new algebra either. | 160 to 1,000 ms a pack in the prototype, and no whole sizes. |
| Totals for declared legends only | Any number of classes. | A new legend pays in full. It is kept for maps of over 11 classes, as a grouping whose groups never merge. |
| **Folds of folds, with a table of every set** | Any legend. | 2^12 entries, so at most 11 classes or declared groups. In the prototype, a city's hubs stopped shrinking at 15. |

Entries lie in slots of one size, and the head has that size. So a census takes two round trips: the head, and then the counts and its entries together.
Single classes come first, and one read gets them all. Two years of a small map of six classes took 4 reads and 19 kB.

The digest is not linear in a patch's code, so no finite table serves every code. An entry keeps 32 digests, which cost 1% of the build in vector code.
The prototype kept only 0 to 7 and a class's own. That would have missed the commonest new legend, in which one class takes another's code.

## Where a census meets them

The planner on a control node could send one task to read the table. But it cannot know that the table is sound, and that one task would then label the planet.
So the job's root looks, before it cuts the job. If it finds everything, its only part is idle. If not, the job is cut as if there were no tables.
The planner only guesses the price, with the very functions that the builder and the reader use.

Regions are matched by a hash of their polygons on the map. The root keeps those that it has answered out of its tasks' attachments, so a set may mix large and small regions.

## How they are built

A table is 5 MB, so 64 of them cannot climb the merge tree to one lead. Each level of squares is therefore a pass of independent units, which read and write the store.
A unit holds one table and one rim. A region takes the whole map's table of each square that it covers, and folds only those that its border cuts.

The prototype parsed stored folds, and folded a hub away by transforming a dense array over all the classes that it names. It took 150 ms a pack on Ecuador and 590 on `country`, without checks.
This builder takes the fold's records before they are written, multiplies sparse lists of terms, and measures closed patches in batches by their condition. Those three were made together, so their gains are not known apart.

| Map | Classes | ms a pack, with two plain censuses as a check | With whole sizes too | Core-seconds a G cells | Stored, over the cells |
|---|--:|--:|--:|--:|--:|
| Ecuador, mirrored to 16 packs, in degrees | 9 | 186 | 156 to 240 | 9 to 14 | 1.8 of 18 MB |
| `typical`, 8 packs | 10 | 235 | 337 | 20 | 2.2 of 10 MB |
| `country`, 16 packs | 10 | 261 | 293 to 374 | 17 to 22 | 4.6 of 10 MB |
| `country`, 52 packs | 10 | | 394 | 24 | 10 of 42 MB |
| Rhode Island, each class alone | 15 | 195 | | 12 | under 0.1 of 8 MB |
| The same, and a declared legend of 10 groups | 15 | 2,040 | | 122 | 1.8 of 8 MB |
| `dense`, one pack | 9 | 4,100 to 6,100 | | 240 to 370 | 0.8 of 2.5 MB |

The goal was 20 core-seconds, and **cities miss it by far**. Labeling a pack three times would take 60 to 110 ms, which is the floor with two checks.
The profile is flat. On `country`, adding and copying sums with their ten largest patches takes about a quarter, mostly in the allocator. In the city, folding hubs away takes 35%.
Sums of a fixed size are the next thing to try.

Tiles of 512, 1,024 and 2,048 cells took the same time. The smallest holds least.

## Noise

The guess was that a limit on a network's size after each join would bound the memory. It did not: terms multiply within one round of folding, and noise in 11 classes took over 5 GB.
Folding now stops once it has gained 48 MB, and the limit then gives the table up. Noise in five classes passed that and took 1,300 core-seconds a G cells, so a tile with a patch for every three cells is refused at once.

## Whole sizes

`mesh_cbc` needs the whole size of each patch. Stored [landmarks](landmarks.md) would serve only declared legends, and reading the squares above a place would take hundreds of MB on a planet.
So the builder goes down the tree again. The *outside* of one half is the other half and the parent's outside, folded onto that half's rim. A pack's own network with its outside gives its landmarks under any legend.

That object has 20 to 60 kB on Ecuador, and 40 to 500 kB on `country`. The fear was that hubs which cannot be folded away would pile up from level to level. From 16 packs to 52, the mean stayed near 150 kB.

Only queries use them. If the index is withdrawn under a running task, that task follows its patches to their ends alone, which a long job should not risk.

## Not built

- **Squares for windows, drawn shapes and edits.** The builder makes them, but the plan's leaves do not follow their lines, and only a shape of over a dozen packs across would gain. At up to 5 MB for 16 packs they are removed as scratch.
- **`--at`.** The whole sizes hold each patch's first cell and perimeter too, so they could serve it. Its passes still walk a tree of their own.
- **Remembering a group** that was computed on a map of many classes.
- **A head that stands in for the manifest.** A planet's manifest is far larger than all that its tables read.
- **A planet.** No tree deeper than one level of real squares has been built. Deep trees have run only on small maps with small squares.
