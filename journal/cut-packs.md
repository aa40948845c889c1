# Packs that a border cuts

With the fold as the only index, districts and grids cost twice what they had, and they are the slowest kind of census.
We raced a quicker path from cells, a second level of folds, and chips. Only chips made a grid as cheap as before.
So chips are back, in a file of their own that is built only for maps that get small regions.

## The problem

On 800 cores, 3,000 districts or a 10 km grid took 107 core-seconds, against 52 with graphs and chips ([folds](folds.md)). A fold does not
say where its patches lie, and those regions cut every pack. On 800 cores the difference is a small part of the wait. On 64 it is most of it.

## First, the cells

A grid on the continent spent 30% of its time in the scan, 21% in zstd, and 22% in turning runs into cells, copying and reclassing them. No
other part had over 2%. These are profile samples for four habitat jobs on one Zen 4 core of a very busy machine. zstd did the same work in
each row, so its column shows how far the rows can be compared.

| | Scan | Runs to cells | zstd | All |
|---|--:|--:|--:|--:|
| Before, scaled to the same zstd | 6,000 | 4,300 | 4,100 | 19,900 |
| "label, packed: scan many rows at a time, and turn runs into cells by marks and running sums" | 5,200 | 4,900 | 4,100 | 20,000 |
| **"label, packed: wide stores beat running sums; skip the words that have no cut"** | 4,700 | 3,600 | 4,100 | 17,800 |

What stayed:

- The scan lists the segments of many rows together. A reclassed row has only some tens, and each of its short loops ended in a mispredicted branch.
- It first lists the words of a row that have any cut. Most have none, and each had cost three compressions and three wide stores.
- The reclass is applied to the runs, so no pass over the cells is needed for it. Blocks are laid out in bands that stay in the first cache.

**Wrong guesses.** We expected the wide store for each run to be the cost of laying out cells, as it straddles two cache lines. So we
wrote one byte for each run and added those up with vectors. That took twice the instructions for each run, and on a core
whose other thread is busy, instructions are what counts. We also expected much from not decompressing the blocks that a reclass makes
uniform. zstd's time did not move, since those blocks have few runs.

A tenth is all that this path gave. Every stored run is still decompressed and written, and every cell compared.

## The race

`bench/folds.py` on a quiet VM of 32 cores with AVX2, in core-milliseconds for a G cells: the median of three runs, and the least and most. Each
run is the mean of four habitat jobs, whose answers were checked. The first row ran in turns with the others, and has twelve runs. The rivals are in
"index: a second level of folds, with a switch to race it against chips".

| The continent | Districts | Grid of 1,000 | Large window | Further bytes a cell | Further import |
|---|--:|--:|--:|--:|--:|
| Graphs and chips, before the fold | 497 (468-548) | 550 (500-608) | 142 (126-150) | | |
| Cells, with the changes above | 798 (781-893) | 870 (824-897) | 142 (136-163) | 0 | 0 |
| Folds of 512 too | 467 (406-478) | 806 (761-822) | 83 (81-90) | 0.13 | 10,700 |
| Folds of 256 too | 591 (554-656) | 762 (733-842) | 111 (102-116) | 0.16 | 12,100 |
| **Chips too** | 515 (425-540) | 562 (532-581) | 104 (89-118) | 0.20 | 7,100 |

| Rhode Island, mirrored; medians | Districts | Grid of 1,000 | Large window | Further bytes a cell | Further import |
|---|--:|--:|--:|--:|--:|
| Graphs and chips, before the fold | 2,150 | 1,680 | 860 | | |
| Cells, with the changes above | 2,150 | 2,020 | 725 | 0 | 0 |
| Folds of 512 too | 1,350 | 1,820 | 508 | 0.93 | 78,000 |
| Folds of 256 too | 1,500 | 1,720 | 561 | 1.13 | 69,000 |
| **Chips too** | 1,800 | 1,560 | 680 | 0.83 | 20,000 |

Folds of 512 are the best for districts and windows, and would have taken a hundred lines where chips take two thousand. But a grid of
1,000 cells cuts three quarters of them, and the slowest kind of job is the one that counts. They also take longer to build, four times as long in cities.
So we kept chips. The price is those lines: `src/` is no shorter than before the fold.

## Which maps get them

Chips are twice as large as the fold, and their building is repaid only after some 25 jobs. So they are built on demand.

- **A worker** keeps a balance for each open map: the cells under regions in packs that were cut, less those in packs that were whole. Once that is
  over two packs, the map's chips go to the end of its [wanted files](wanted-files.md). So they take only spare room and idle cores.
  Our first rule was that any region would do. But 200 countries would then have had the planet's workers build 700 GB, to save a few per cent.
- **`run`** never builds them, since that job would be several times slower than from the GeoTIFF. `import --to` does with `--for-regions`.

We considered building chips only for the packs that a worker has seen cut. But each member of a pool runs only some of a job's leaves, so the
misses would have gone on for ten jobs or so.

## On a cluster

`bench/day.py` on the default local cluster of a quiet VM with 32 cores, and a continent of 19 G cells. Each version ran three times in turns,
with the same ten jobs, 2.5 s apart, beginning just after the import. These are medians, with the least and most. The chips' answers were the same in
all three runs. The old version's documents differ even for a job without regions, so here we did not compare with those.

| | Wait, s | Of it, the acknowledgement | Core-seconds |
|---|--:|--:|--:|
| 3,000 districts, the last three jobs of each run: graphs and chips | 0.84 (0.79-0.99) | 0.28 (0.25-0.37) | 10.6 (10.2-11.1) |
| Now | 0.85 (0.72-1.21) | 0.19 (0.18-0.25) | 11.6 (10.6-13.0) |
| Now, the first such job, while chips are being built | 1.37 (1.32-1.56) | 0.42 (0.38-0.44) | 14.0 (13.7-14.9) |
| A 10 km grid, the last three: graphs and chips | 0.54 (0.52-0.57) | | 11.0 (10.7-11.7) |
| Now | 0.58 (0.53-0.73) | | 12.2 (11.6-13.9) |
| Now, the first job, from cells | 0.96 (0.94-1.04) | | 20.4 (19.7-20.5) |

So once the chips are there, these jobs are about as quick as before the fold, for a tenth more core-seconds. But the first ones on a map still label
cells, and **the worst of a few jobs is still worse than before the fold**. The districts gave back in running what they gained in the acknowledgement.
We suspect that the leads' [polygons](many-polygons.md), which are now synced to the store's folder, waited behind 4 GB of new chips. We did not trace it.

## What is left

A profile of the control node, for 3,000 districts and for a grid of 119,000 squares, shows these steps one after another:

| | Districts, ms | Grid, ms |
|---|--:|--:|
| Receiving the request | 50 | |
| Checking, parsing and placing it | 135 | |
| Storing it | 70 | |
| Preparing the parts, before "analyses, regions: a root prepares its polygons on several threads, in bounded memory and with fewer copies" | 40 | 55 |
| The root's merge, on one thread: about 30 microseconds for each region on a seam | 80 | 140 |
| Handing over the result | 45 | 150 |

On real machines the grid's result took 0.7 s and the districts' acknowledgement 0.8 s. The difference from this table is about what their 58 and 55 MB take at a
gigabit a second. If that is the cause, only fewer bytes will help: a compressed result, and polygons sent as WKB, as our own clients do. [Regions in a second](regions-in-a-second.md) took that up.
