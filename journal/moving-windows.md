# Moving windows

A map of a metric in a moving window costs a census for each cell, unless neighbouring windows share their work.
Counts slide as integers. Patches cannot slide, so squares that hold one column are joined from two wings that grow away from it.
Beside landschaft on 16 cores, density is 22 times as fast, `mesh` 41 times, and `shdi` 190 times.

The race below ran on an idle machine. All other timings are processor seconds from a shared 32-core VM at a load of 60 to 70, on
WorldCover of Ecuador, mirrored up to size. They show ratios better than speeds.

## The problem

A window of side 51 holds 2,601 cells. Counting each window afresh is thus thousands of times the work of reading the map, and users of
other programs wait for hours. We also wanted each cell to be exactly what `run --window` gives, under any tiling. So no floating-point
sum may slide, and no metric may have a second formula.

A tile reads a margin of half a window and needs nothing else of its neighbours. So both analyses are one pass, with no merge to speak of.

## Counts

**Density** keeps, for each column, its forest cells and pairs over the window's rows. A running total along the row then gives each
window as a difference. The side does not show: 0.33 s at 27, and 0.32 s at 223. Two later changes, on 256 M cells of an imported
synthetic continent, three runs each in turn:

| | Processor seconds |
|---|--:|
| Plain loops, compiled for any x86-64 | 2.71 to 2.88 |
| The same, compiled once for each instruction set | 2.33 to 2.41 |
| And where a tile has no no-data, the denominators are counted once | 1.66 to 1.83 |

I expected more of the wider vectors. The running totals are a chain of additions, which no compiler turns into vectors.

**`focal`** has any number of classes, so each column keeps a short list of the classes and pairs that it holds. A step east adds one list
and takes away another. The sums go into the census's own `Landscape`, and its own formula gives the value. That call costs more than
the sliding for `shdi`, about half of 160 ns a cell. We pay it, since 41 metrics then cannot drift from the census.

For `ed`, moving the columns down took 29% of the time, though mostly the cell that enters is like the one that leaves. Skipping
those columns, along with smaller tiles, took 36 M cells from 11.1 to 11.6 s down to 9.1 to 9.4 s. On a map in degrees nothing can be skipped, as each row has its own size.

## Patches

A window cuts patches, and a union-find cannot forget a column. The options:

1. **Label each window** from runs. The time grows with its area.
2. **Two wings.** All squares whose first column lies among 51 in a row hold one column, the pivot. One union-find grows west from the
   pivot, and leaves a summary after each column: the sums of the patches that do not touch the pivot, and how the pivot's runs are joined.
   Another grows east. A window is the join of one summary from each, which takes as long as the pivot has runs.
3. **Dynamic connectivity**, which can delete edges. I did not build it. It pays logarithms for each cell, where the wings pay for each run.

The second contains the first: a window with a pivot of its own is simply labelled. Circles and `area_md` need that, because circles share
no whole columns and a median is no sum. So there is one labeler, and both ways ship. On 4 M cells, one run each:

| | Processor seconds |
|---|--:|
| Side 51, each window labelled (`area_md`, which also finds the median) | 23.4 |
| Radius 25, each window labelled (`mesh`) | 19.5 |
| Side 51, two wings (`mesh`) | 2.2 |
| The same for one class, whose runs alone are labelled | 1.2 |
| Side 51 with a stride of 10 | 0.27 |
| Side 201, two wings | 6.2 |
| Side 51 on NLCD of Rhode Island, whose runs are less than half as long | 6.1 |

A patch carries only its cells, faces and true area. The shape metrics would need the lengths of its faces too, and three logarithms
for each patch of each window, so they are left out.

## The stride

The easy way keeps the map's grid, and fills each square with one value. But then most cells would not hold their own window's value,
and the file would be as large as before. So the raster is coarser, and each cell is centred on its window's middle.

That has a price. A task must finish whole blocks of the raster, and a block of 512 cells at a stride of 100 would be 2.6 billion of the map's.
Blocks therefore shrink with the stride, down to TIFF's least of 16, and the pass cuts the raster and not the map. Such a job's tasks
do not follow the map's shards, so on a cluster they may miss the caches.

## Density by region

A census masks the map for each region. Density must not, since windows see across borders. So each tile is computed once, and each region adds
up its own stretches of it. As in a census, the first task that holds all of a region reports it, and so no process holds the sums of all.
On 3 billion cells of a synthetic continent, the whole map took 21.6 s, 3,000 squares 23.5 s, and 248,000 squares 44 s.

The five classes were at first only a list of their own, and CSV, R and GeoPackages all lost them, each by its own code. Their shares
are now metrics too, which mended all three at once.

## Beside landschaft 1.52

`bench/moving_windows.py` on 16 cores of an idle AMD EPYC VM, from the same GeoTIFF, in turns. Seconds are the median of three runs,
with the best and the worst. We also write our map. landschaft's times include about 1.4 s of Python's imports.

| | Cells | patchcensus | landschaft | Times as fast | Target |
|---|--:|--:|--:|--:|--:|
| Density, side 27 | 256 M | 0.33 (0.31 to 0.39), 150 MB | 7.41 (7.30 to 7.47), 5.6 GB | 22 | 10 |
| Density, side 223 | 256 M | 0.32 (0.30 to 0.33), 164 MB | 7.33 (7.03 to 7.39), 5.6 GB | 23 | 10 |
| `mesh`, side 51 | 4 M | 0.35 (0.32 to 0.39) | 14.4 (13.9 to 14.8) | 41 | 5 |
| `shdi`, side 51 | 4 M | 0.20 (0.18 to 0.21) | 13.3 (12.6 to 15.0) | 66 | |
| `ed`, side 51 | 4 M | 0.23 (0.20 to 0.24) | 16.6 (15.5 to 18.9) | 72 | |
| `shdi`, side 51 | 36 M | 0.58 (0.57 to 0.63) | 113, one run | 190 | 100 |
| `ed`, side 51 | 36 M | 0.84 (0.79 to 0.92) | not run; 136 at its rate on 4 M | about 160 | 100 |
| `ed`, side 501 | 36 M | 1.65 (1.52 to 1.66) | | | |

The means of `shdi`, `ed` and `mesh` agree to all six digits printed. landschaft's density is 0.2 lower, as it rounds
[in another way](../docs/guide/density.md#definitions). Its density keeps only two cores busy, so in processor time we lead by 5 times and not by 22.

The targets were set against a run in which landschaft took 3.9, 7.5, 9.7 and 6.9 s for density, `shdi`, `ed` and `mesh`, on another machine.
That is about twice as fast as here. Against those figures, the ratios would be 12, 116, 104 and 20.

## Not done

Density's summary of the 120 G-cell continent was not timed on a cluster. By the 3 G-cell run it takes about 860 core-seconds, or about 1.1 s on 800 cores
if their caches are warm and the work spreads evenly.
