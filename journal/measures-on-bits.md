# Nearest neighbours on bits, and patches that skip the measurer

ENN took twenty times its floor, and in cities every metric together was only twice as fast as in landschaft. [The manual](../docs/explanation/performance.md#every-kind-of-job) has today's times.
This page says what each change gained. No result changed by a bit.

## Each change

These are milliseconds of `perf` samples for every metric of landscapemetrics, on NLCD of Rhode Island mirrored to 67 M flat cells: 11 M runs, 1.4 M patches and 0.8 M cores.
Each change replaced its own functions, so its gain is theirs. The machine was busy, and its speed changed from one profile to the next. So each is scaled to the same 414 ms for the scan, which we did not touch.

| Step | Before | After | Change |
|---|--:|--:|---|
| Finding neighbours within a tile | 2,340 | 680 | A plane of bits for each class, in place of a sweep and an R-tree of all runs |
| Entries, rows and their checks | 920 | 370 | A patch that is finished within its tile goes straight to its row, and rows are counted 256 at a time, while they are in the cache |
| Sorting runs by piece, three times | 620 | 315 | Boxes come from one pass. Scouts sort only the open pieces, or for ENN none. The sort prefetches |
| CIRCLE, with its allocations | 960 | 450 | The cache of shapes; corners that do not bulge are dropped without a branch |
| GYRATE and its centre | 395 | 250 | The cache of shapes |
| CONTIG | 236 | 86 | The cache of shapes gave 172. The rest is from comparing the ends of runs, and not reading cells |
| Labeling cores | 228 | 121 | Runs and contacts are listed from the bits without a branch, and a count of bits gives a run's number |
| Outermost cells | 330 | 230 | They come from the plane. The last hider is tried first, and a merge trims only the two sides that it overlays |

Afterwards, large patches learnt to stop at a neighbour two columns away, and the rows round all of a patch's runs are ORed before any distance is worked out.
Together those took a tenth off ENN for every class of Ecuador, and a sixth for its forest. Summing the statistics in registers and a cache of 32,768 shapes in place of 4,096 gained nothing that we could tell from the noise.

In degrees and in Mercator there were other costs. GYRATE's arcs are now vector code, its rows' parallels are remembered, and a row's size no longer passes `std::call_once`: 1,570 ms became 450 for Ecuador in degrees.
[The halo](halo-on-the-globe.md) was the largest.

## The search

| Option | |
|---|---|
| Compare each foreign run near a patch with each of its own | A prototype gained 1.5 to 1.9 times for the whole job. We kept it for the patches that have no neighbour within seven cells |
| Shift an image of labels by each near offset | On paper: ten offsets reach only three cells, and every hit is scalar work |
| **A vector with a lane for each of 16 rows round a run** | The plane lies in upright strips of 32 columns, so that is two loads. It has no branch, and works at any vector width |

The vectors give only lower bounds, which choose the pairs that the ruler measures. So oblong cells, degrees and `enn_id` need no search of their own.

## The cache of shapes

A patch within 8 x 8 cells is a 64-bit key. CIRCLE and CONTIG follow from it alone. GYRATE's last bit also depends on how its centre is rounded, and so on the number of bits in its column and row, which are part of the key.
On the globe each row has other values, and nothing is cached.

## Pairs within a radius

PROX, SIMI, CONNECT and links spent over half of their time building an R-tree and descending it for each run. Now the runs of a patch within a square of 16 cells share one search, which is a bisection in each row of their reach.
A run that it finds is first compared with their box. By itself that gained 2.2 times at 100 m, in a city and in degrees, and 1.7 times at 500 m, as medians of three turns on 4 M cells.

## What failed, and what is left

- **Cache misses, not instructions.** Our first version found each closed patch's piece by bisection in the scan. That alone took 437 ms, more than three scans.
- **Tiles of 512 cells** halve the misses, but double the work on halos. They gained nothing.
- **Welzl's circle** is now the largest measure. Its last bit depends on the order of its steps, so no quicker method gives the same numbers.
- **Deep cores miss their target.** At a depth of 10, a habitat job spends 17 ms in the scan, 14 in zstd, 9 laying out cells, 5 eroding and 10 to 12 labeling cores, which took 17. Only the last was ours to gain.
  The rest needs an index that can say which patch holds a cell. Unzipped runs in the cache gave 1.35 times in a prototype, for 2.6 times the bytes.
- **Each cell is still scanned three times:** by the scout, on the way down within a leaf, and for the census. Keeping each tile's summary between the passes would save a tenth, but its memory follows the area.
  For ENN alone, an index could do the first pass, if the second found the boxes.
- **`focal`, grids and plots** are now furthest from their floors. We did not work on them.

## Against the targets

These are 0.3.0's times over ours, from `bench/kinds.py` on a quiet machine, and on synthetic land that we had not tuned to. Each pair is for open land and cities.

| | Target | In metres | In degrees |
|---|--:|--:|--:|
| ENN, every class | 2.5 | **2.3, 2.47** | 3.4, 3.5 |
| ENN, one habitat | 2.5 | **1.9, 1.9** | **2.4, 2.2** |
| Every metric | 2.5 | **1.9, 2.1** | 2.6, 2.6 |
| Core areas, 1 cell deep | 1.7 | **1.2, 1.3** | **1.66, 1.4** |
| 10 cells or 100 m deep | 1.7 | **0.95 to 1.1** | **1.0 to 1.2** |
| Over landschaft: Rhode Island on one core | 5 | 5.3 | |
| Ecuador on 32 cores | 18 | **16.5** | |

Misses are bold. We had profiled on both of the real maps. Every value equalled 0.3.0's, but for depths in metres, whose meaning had already changed.
