# Histories

**Problem:** a place in nine years took 22 reads in three round trips, and one question in five met one of the bucket's slow reads ([a cold place in three round trips](few-round-trips.md)).
**Choice:** a series stores its years side by side, as changes, under a directory that is small enough for every worker to keep.
**Result:** a new place in any years is one round trip, with one read for each pack that it touches. The atlas's p99 at 100 questions a second fell from 1.26 s to 0.21 s.

## The atlas

`bench/atlas.py mix alone --size full` ran on ESA WorldCover of Ecuador, three times each, on a quiet machine of 32 cores. The old is 950c563e and the new is 8fe18b27.
The new has neither tables nor the bucket's new client, and a history's piece could cost 80 million cells. No answer that was checked was wrong.

| | Old | New | Limit |
|---|--:|--:|--:|
| **Up to 10 km at 100 a second: p99** | 1.24 to 1.28 s | **0.205 to 0.214 s** | 0.2 s |
| Their median | 0.12 s | 0.09 s | 0.06 s |
| Their reads | 16 | 1.3 | 1 |
| Alone, on untouched ground: p99 | 1.1 to 1.3 s | 0.28 to 0.36 s | 0.2 s |
| Circles of 50 km in the mix, unanswered | 71 to 80%, in earlier runs | 11 to 25 of about 88 | |
| The store, over the cells | 1 | 1.29 | |

The history of nine years of 21.7 G cells took 15 s to build. That of 40 years of the preset `country` adds 22% to its maps.

**The circles of 50 km were still bad.** Alone they took 0.35 to 0.6 s, but in the mix their median was 1.7 to 4.6 s, while two thirds of the cores were idle.
A worker held large queries to a quarter of its cores whenever small ones waited for the store, which with a cold bucket is always. That rule has since been removed, and these runs were not repeated.

## Each change by itself

`bench/atlas.py alone --alone 100 --side 57344 --seed 1` ran once for each row, with a build in which each change could be switched off.
The machine had a load of 90 to 130, so **trust the reads, and not the times**. Reads and bytes are from the bucket's log. They include the first questions' manifests and heads, and what workers load in the background.

| Up to 10 km | Reads | MB | Core-ms | Median, s | Circles of 50 km: reads; MB |
|---|--:|--:|--:|--:|--:|
| No history | 21.9 | 2.2 | 46 | 0.206 | 173; 67 |
| A history, with the usual pieces | 6.1 | 3.4 | 35 | 0.100 | 173; 65 |
| Pieces of up to 16 M cells, and all layers in each part of a large place | 2.8 | 1.4 | 20 | 0.085 | 52; 24 |
| Pieces of up to 80 M cells | 2.1 | 0.77 | 14 | 0.090 | 51; 25 |
| That, but joining ranges only across 96 KiB, and not 512 | 2.7 | 0.55 | 15 | 0.088 | 51; 25 |
| That, but each year draws its own mask | 2.1 | 0.79 | 16 | 0.090 | 52; 24 |

In the mix, where the first questions do not count, a plot takes 1.0 reads, 0.17 MB and 2 core-ms. The mean place up to 10 km takes 1.3 reads, 0.55 MB and 10 to 12 core-ms, and a circle of 50 km 40 reads, 20 MB and 1.2 core-seconds.

**One task for all years is not always best.** We first let a piece cost 80 M cells. But on a folder, a town in 40 years then waited 0.14 s on four crowded cores, against 0.09 s with pieces of 16 M, and more cores would widen that gap.
So a history's piece may cost five times the usual on a bucket, and twice on a folder. On a busy cluster that is 40 M cells, which holds a circle of 10 km in nine years. On an idle one it is 16 M. That rule itself was not timed.

## The layout

None of the rejected options was built. Their figures are counted for land of 0.18 bytes a cell in all nine years, and a world of 200,000 packs of land.

| Option | Round trips | Against |
|---|--:|---|
| The newest year from its own map, and a table of blocks at the front of each pack's changes | 2, after the manifest | A farm takes 5 reads. |
| An object for each tile, and no directory | 1 | A circle of 10 km takes 10 reads, and a world has 3 M objects. |
| A directory of blocks | 1 if it is kept | It takes 100 MB, so its pages would often be cold. |
| **A directory of tiles of 1024 cells a side, and the newest year again** | 1 | A plot reads 0.17 MB, where its block has 0.012. That takes 2 ms. The newest year is over a third of the history. |

A world's directory takes 8 MB in the store and 74 kB a page in memory. The head has each map's description, so a worker opens no manifest, each of which takes 25 MB on a world grid.
The price is a `PackedMap` without packs. So only jobs that read nothing but cells round their place take this route (`suits_a_history`), and they use no folds and no remembered summaries.

The changes of all years share four zstd frames, since one year of a block has only about 300 runs. The reader keeps each block laid out under the job's reclass, and writes a year's runs into it.
A year that is shorter as a whole block is stored whole, so a history is never much larger than its maps.

**A reader falls back by itself.** A year's source reads from the map's own cells whatever the history lacks. Running the task again would have needed a second path through every lead, and a rule for which errors to retry.

## Where the time goes now

These are shares of the workers' processor time in the mix, by `perf`, before the masks were shared.

| Scan | Patches and their sums | Masks of circles | Laying out cells | zstd | Kernel |
|--:|--:|--:|--:|--:|--:|
| 36% | 10% | 6% | 9% | 9% | 8% |

| Idea | Outcome |
|---|---|
| One mask for all years | Built. By that profile it saves up to 6%. |
| Only the sums that the asked metrics need | Not built. The sums of shapes take 4%, and the default metrics need them. |
| A year repeats the result of another | Built. It does so if its request and its map's description are the same, and no run touches what any year has read. Its gain was not measured on a quiet machine. |
| The portable scan of [the unshipped patch](rivals/unshipped-0.4.patch) | Not taken. One race on a crowded machine showed nothing: 626 against 624 M cells a second. |

`bench/places.py` ran once on a folder and four cores, with the official legend, before years could repeat. These are the workers' µs for one of 40 years.

| | Farm | Circle | Sketch | Town |
|---|--:|--:|--:|--:|
| 0.4.0, warm | 312 | 630 | 855 | 6,308 |
| From a history | 154 | 338 | 538 | 5,492 |

We wanted 0.2 for a farm and 0.5 for a town, and missed both. A farm spends only 8% of its time on cells. Compressing its text takes a fifth or more, writing it a sixth, and opening the layer an eighth.
A town is bound by labeling.

## What is left

- `mesh_cbc`, the analyses of two dates, all jobs, and a single year of a place that is cut still read the maps' own cells.
- A large place is cut by its box, so the leaves in a circle's corners read tiles that they do not need.
- A new year builds the whole history again.
- The builder reads each year's manifest in every leaf. It has run on a grid of 5,000 packs, nearly all sea, but not on a world's.

## While the store is away

At first a history passed an outage on, since the maps' own cells lie in the same store. [The seventeenth check](checks/promise-check-17.md) showed that this broke promise 32:
with every cell in the workers' caches and the bucket answering 503, a new place got 503 after 20 s, where a copy without a history answered at once.
A history now gives way to the cells for any failure but a lack of memory, and that query takes 0.2 s. An outage still withdraws nothing.

A bucket that is silent, and does not refuse, still holds up the first such query until its read is given up. For a table that took 10.3 s.
