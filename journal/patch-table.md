# The patch table

Keeping the table of every patch cost 11 to 13 times as much as the census, mostly in page faults.
Writing it as columns, straight from the index, brought that under two times.
The format described here has since been replaced by [Parquet](parquet.md), which other programs can read.

Keeping the table of every patch cost 11 to 13 times the core-seconds of a census from graphs, against
a target of 3. Nobody had profiled it.

Unless they say otherwise, figures are from a 32-core Xeon VM (with AVX-512) that was shared and heavily
loaded, with 32 workers and a folder as the store. The map is `continent` of 3 G cells, with up to 16.6
million patches.

## Where the time went

We expected the varints and the `fsync`s. In a profile of the workers, encoding was 9% and `fsync` 1%.
**Page faults and unmapping were 55%.** Each patch became a record of 72 bytes, was copied into a list
for its pack and again into a list for its part, and that list of 19 MB was above the size at which a
worker gives memory back. So every task grew it anew, page by page.

## The options

| | Verdict |
|---|---|
| Keep the lists from task to task | Not built. By the profile it would leave about 1.9 core-seconds, or five times a census, and cost each worker some 50 MB for good. |
| Store only what the reclass changed, and take the rest from the map's graphs at download | Not built. It moves the cost to each download, and a table would die with its map. |
| **Blocks of 256 rows, as columns of packed bits** | Kept: `87bbe47` "census: store the patch table as blocks of packed columns, straight from the graphs". |

A graph's patches are columns already, by class and by falling size. One vector loop closes their gaps,
and another packs each column's excess over its least value. Most blocks hold one class and nearly one
size, so those columns take next to no bits. A task holds nothing but the part's own bytes. Parts are
sealed, named and made durable as before.

The download was 340 ns a row, with two doubles to print in each. A few sizes make most of a table, so a
small table now remembers the text of recent doubles, whole numbers come from a table of four digits,
and a part is formatted block by block.

## What it gave

`bench/targets.py FOLDER table`, three times in turns, each with four fresh jobs. "Before" is `7081919`
"journal: the campaign on the last code, and the stall that is still open", and "after" is `035bf67`
"graph: follow four quarters of the links side by side, and add up patches in the nodes' order".

| | Before | After |
|---|---|---|
| Core-seconds with the table | 3.32, 3.33, 3.26 | **0.50, 0.47, 0.49** |
| Without it | 0.38, 0.39, 0.45 | 0.28, 0.30, 0.30 |
| Times | 8.7, 8.5, 7.2 | **1.8, 1.6, 1.6** |
| Bytes a patch | 6.7, 6.8, 6.7 | 4.6, 4.5, 4.3 |
| The job's wait, s | 0.26, 0.28, 0.27 | 0.09, 0.10, 0.09 |
| The download, s | 1.5, 1.6, 2.0 | 0.33, 0.41, 0.40 |
| The cluster's core-seconds meanwhile | 5.7, 6.3, 7.1 | 0.96, 1.03, 1.04 |

The 11 to 13 times were measured on an EPYC. The worst that we saw of the new code was 1.8 times; with
the AVX2 code forced, once, it was 0.54 against 0.33.

Other maps and jobs, on 8 workers: the median core-seconds of five jobs, without and with the table. Each
new table's sorted rows equalled those of `verify`. "After" is `f81a466` "census: a table's small patches go
into blocks of their own", in which the census itself is faster too. The last six rows are 300 M cells
of `continent`.

| | Before | Bytes a patch | After | Bytes a patch |
|---|---|---|---|---|
| Ecuador | 0.005, 0.020 | 6.5 | 0.003, 0.007 | 3.7 |
| Rhode Island | 0.007, 0.068 | 6.6 | 0.006, 0.009 | 3.4 |
| São Tomé, in degrees | 0.002, 0.004 | 16.5 | 0.002, 0.004 | **11.1** |
| A checkerboard, 17 M cells | 1.8, 2.8 | 4.0 | 0.96, 0.98 | 1.3 |
| Percolation, 67 M cells | 1.0, 1.8 | 5.0 | 0.49, 0.61 | 3.8 |
| From graphs | 0.034, 0.21 | 6.6 | 0.023, 0.043 | 3.7 |
| Only patches of 10 cells or more | 0.038, 0.10 | 7.6 | 0.029, 0.044 | 5.2 |
| In degrees | 0.085, 0.34 | 16.7 | 0.075, 0.16 | **10.5** |
| From cells | 0.70, 0.81 | 6.4 | 0.49, 0.52 | 6.3 |
| With core areas | 2.4, 2.5 | 7.9 | 2.4, 2.2 | 6.5 |
| A grid of regions | 0.86, 1.0 | 6.4 | 0.31, 0.35 | 6.6 |

## What we had wrong, and what we left

- **Packed bits are worse than varints where sizes come in no order**, since one large patch widens its
  whole block. With core areas the first version took 8.6 bytes a patch, more than before. Such patches
  now go in two passes, the large ones first. Batches from cells and from regions are still packed as
  they come, which is why they gained nothing in size.
- **A map in degrees misses the 8 bytes**, because each patch carries a true area and a true length. Those of
  a single cell follow from its row, but whoever reads a part would then need the map's grid.
- The largest single cost left is `fsync`, at 9 to 13% of the job: five for each part, for the file and
  each folder above it. We left that alone, as durability rests on it.
- `run --patches` writes CSV, which is about seven times the bytes. On one thread it now takes 0.81
  core-seconds, not 1.85, which is still some six times the census.
