# Medians

A median used to send every distinct patch outline up the tree, and later took up to six passes with histograms of fixed buckets.
Now a histogram's bounds are values that occur, and it stays exact round its middle. So one pass mostly suffices, and a further one measures only what is still sought.
One design serves whole maps and regions, in `run` and on the cluster. The results are the same to the bit, and no map is refused.

[The second design](#the-second-design) is the one in the tree. The sections before it tell how we came to need it.

## The problem

In 0.1 a job with medians took 5 to 7 s on 800 workers, for 39 core-seconds. Each answer held a sorted map from
(area, perimeter) to a count. A lead decoded and merged those one after another, and the control node then measured
and sorted them all, once for each metric. That part ran on one core, however many workers there were. In degrees hardly
two patches are alike, so memory followed the number of patches, and large maps were refused.

The old checks missed it because every benchmark on a cluster used the default metrics.

## Options

1. **Keep the outlines, in sorted vectors.** One pass, and cheaper merges. But answers still grow with the map, and
   degrees gain nothing. Not built.
2. **Histograms, refined over several passes.** Chosen at first ("metrics, analyses: exact medians from small histograms, in
   several passes"). A histogram has at most 256 occupied buckets in the first pass and 1,024 later. It joins buckets
   until they fit, which gives the same buckets in any order of adding. Values are keyed as doubles: the median was
   always computed from doubles, and rounding keeps the order.

Six workers on one busy 32-core machine, `continent`, 11 classes, all five patch medians, median of five jobs. "Merged"
joins six of the classes into two and drops the water. Waits are inflated by the load, so trust the other columns.

| Cells | Job | Largest answer, KB | Core-seconds | Wait, s | Passes |
|---|---|--:|--:|--:|--:|
| 3 G | outlines | 306 | 1.65 | 2.11 | 1 |
| | **histograms** | 49 | 0.80 | 0.22 | 2 |
| | no medians | 17 | 0.15 | 0.06 | 1 |
| 12 G | outlines | 1,451 | 6.84 | 5.05 | 1 |
| | **histograms** | 66 | 2.54 | 0.72 | 2 |
| | no medians | 42 | 0.50 | 0.15 | 1 |
| 12 G, merged | outlines | 610 | 3.63 | 2.50 | 1 |
| | **histograms** | 35 | 2.39 | 0.62 | 2 |
| | no medians | 24 | 0.77 | 0.22 | 1 |

Each pair gave the same result document. Larger maps were not measured here, and may need a third pass.

## On one machine

A further pass is cheap from an index, and dear from a file. CPU seconds and peak memory of `run`, with four threads:

| Map | 0.1's method | Now |
|---|---|---|
| 3 G cells, imported | 1.93 s, 215 MB | 0.51 s, 52 MB, by search |
| The same from its GeoTIFF, where a pass takes 4.4 s | 7.36 s, 256 MB | 6.20 s, 258 MB, by outlines |
| 0.26 G cells in degrees | 6.71 s, 542 MB | 3.32 s, 95 MB, by search |
| 3 G cells in degrees, where a pass takes 5.4 s | refused | 25.6 s, 116 MB, by search |

So `run` kept the outlines on a projected map without an index, and searched otherwise.

## Regions, by outlines

A region is reported by the task that completes it, in one pass, so regions still carried outlines while they were open.
A search for them would have put a range for each region, class and measure into every task. Medians by region
were therefore refused on a large map in degrees, and a few very large regions sent large answers.

On 48 countries, much of the extra time went on reporting: each outline was measured ten times, for five metrics of its class and of the
landscape, and then sorted. We had it measured once, and each median selected. On 1.2 G cells and a busy machine, such a job's computing went
from between 0.27 and 0.37 s to between 0.22 and 0.32 s, in eight jobs each, with the same result.

We then measured what regions send, on 3 G cells with six workers and 64 tasks. Each figure is one job with all five patch medians, and in brackets one without.

| | Largest answer, KB | Core-seconds |
|---|--:|--:|
| The whole map, by histograms: every class | 46 (16) | 1.3 (0.24) |
| Two regions, by outlines: every class | 227 (21) | 3.4 (0.72) |
| 48 countries: every class | 247 (36) | 4.6 (1.6) |
| 48 countries: one habitat | 79 (13) | 2.3 (1.3) |

We did not build that search for regions. Its second pass would have labeled every cut pack again. Going by the first row, the countries would then have taken about 4 core-seconds
in place of 4.6, and districts longer than before.

## A wrong guess

We expected one pass with outlines to be the fastest way on one machine, and first used it for imports too. Keeping
the outlines costs about ten times as much as the census from an index itself.

## The second design

Two problems were left. Regions needed a histogram that mostly ends in one pass. And every pass repeated the whole job, so that
`--metrics everything` measured each patch up to five times. Fixed buckets can never end in one pass: they tell where the median lies, but not what it is.

| Option | Why not |
|---|---|
| More buckets | A second pass is still certain once the distinct values outnumber them. |
| Each bucket also keeps its commonest value | That needs a vote whose outcome depends on the order of adding, and it does nothing for values that never repeat. |
| Leaves store all their values, and later passes read those | The store, or the memory of `run`, would grow with the patches. It is also slower than reading a fold again. |
| **Bounds that are values, with the counts rounded down and up to each** | Chosen ("metrics, analyses: medians from histograms that stay exact in the middle, also by region"). |

We compared these on paper, and built the last. It is Greenwald and Khanna's summary, with a rule of our own for thinning: half of the bounds
go to the values next to the task's own median, and the rest part the values evenly. The middle patch is small, so on a projected map its values
are frequent, and few distinct ones lie near them. Most distinct values belong to large patches, in the tails.

A landscape whose medians stay open is *unsettled*. The root stores its totals, and the next pass runs a smaller job: only the unsettled regions, and only
the measures that are still sought. It counts each value outside the known range as the nearer end of that range, which moves no median. Each pass
may send eight times as many bounds as the last, so the search always ends. The passes must agree on the digest.

Outlines no longer travel. `verify` and moving windows still list every value, so `verify` remains an independent check.

### How many bounds

This is for all the histograms of one landscape in one answer. Six workers on a busy machine, one job each, on 3 G cells unless it says otherwise.
Each cell gives the passes, the core-seconds and the largest answer in KB. The pass that scouts is not counted.

| | Before | 2,048 bounds | 8,192 | 32,000 | 32,000, with thin tails |
|---|--:|--:|--:|--:|--:|
| The whole map | 2; 1.6; 46 | 2; 1.4; 30 | 2; 1.3; 71 | 1; 1.1; 208 | 1; 0.8; 171 |
| Two regions | 1; 4.9; 214 | 2; 3.7; 49 | 2; 3.3; 126 | 1; 2.6; 367 | 1; 1.8; 229 |
| 60 districts | 1; 5.2; 281 | 2; 4.3; 120 | 1; 2.7; 322 | 1; 3.2; 720 | 1; 3.1; 350 |
| 3,000 districts | 1; 8.6; 407 | 2; 6.0; 585 | 1; 6.2; 1,183 | 1; 6.2; 1,188 | 1; 6.1; 856 |
| A grid, on 0.6 G cells in degrees | refused | 3; 3.8; 189 | 2; 2.6; 258 | 2; 2.5; 806 | |
| Every metric, on 0.14 G cells | several; 23.6; 676 | 3; 18.3; 645 | | 2; 11.3; 807 | 2; 11.0; 820 |

A small region has five histograms where it had one list of outlines, so its answers are larger, though far cheaper to merge. Thinning the outer eighths of
each histogram to a few bounds took much of that back. Fifths needed no further pass either, and we took sixths. But with every metric on a grid, thin tails
left 3 to 17 of 144 squares unsettled. So a job that measures cells keeps its tails.

**A wrong guess.** We first gave every job 32,768 bounds, as that saved the whole map's second pass here. On 30 G cells it needed that pass anyway, and waited
0.49 and 0.58 s where fixed buckets took 0.36 and 0.44. A pass over folds is cheap, so such a job now gets 8,192. We timed that only on 3 G cells, where it is level with fixed buckets.

A cluster with a `grain_side` is a test, and gets 2,048, so that faults still meet later passes. It had 8 buckets, which is why the story `cores` was so slow.
Its target with medians took 10 s in one trial, where it had taken 30 to 39.

### The race

30 G cells on six machines of 8 cores, with S3. The old version is 15934d7, and the new one has the day's other changes too. Without medians, those took
the first job with the districts from 3.8 to 2.2 s. There were two jobs of each kind, in turns, and both are shown. Each pair gave the same document.

| All five medians | Wait, s: old | New | Core-seconds: old | New | Largest answer, KB: old, new |
|---|--:|--:|--:|--:|--:|
| Two regions | 8.9, one job | 0.41, 0.37 | 36 | 12, 11 | 2,134; 500 |
| 48 countries | 6.0, 6.4 | 0.59, 0.63 | 36, 39 | 17, 18 | 2,927; 1,444 |
| 750 districts | 6.0, 9.3 | 1.05, 1.19 | 52, 55 | 26, 29 | 2,646; 2,534 |
| 30,000 squares | 5.0, 5.8 | 1.95, 1.93 | 88, 89 | 47, 51 | 1,855; 3,669 |

All four took one pass. With outlines, most of the wait came after the last part had answered.

`run` with four threads on a busy machine. These are the median core-seconds of three turns, with the worst in brackets, and the peak MB.

| | Old | New |
|---|--:|--:|
| 3 G cells, imported | 0.56 (0.56); 89 | 0.55 (0.56); 144 |
| By two regions | 2.56 (2.63); 375 | 1.17 (1.23); 250 |
| By 3,000 districts | 7.03 (7.54); 287 | 4.42 (5.10); 264 |
| By a grid of 3,000 squares | 7.10 (7.19); 212 | 4.18 (4.49); 186 |
| 0.14 G cells from a GeoTIFF | 0.54 (0.55); 108 | 0.42 (0.43); 89 |
| The same, imported, with every metric | 18.5 (20.6); 290 | 9.8 (10.0); 301 |
| 0.6 G cells in degrees, from a GeoTIFF | 5.05 (5.23); 100 | 4.32 (4.41); 211 |
| The same, imported | 1.40 (1.53); 79 | **1.92 (2.00); 176** |

The last row is worse: few values repeat there, and sorting them costs more than hashing them into buckets did. On a cluster it was 1.86 against 1.64, with the same wait.

### What is left

- The bound is for each region. An answer with many small open regions is as large as their distinct values, and for a grid twice what it was.
- The root holds the totals of every unsettled region, so thousands of districts in degrees make it the bottleneck. We tried only 24 such squares on a cluster.
- Medians of every metric have not been run on a continent.

## Progress

Each pass used to name the `progress` at its end. A labelled map's census named 0, and a search's later passes all named 0.95, so a job could stand still for most of its life.
Now a pass names its share of what is left. Progress then grows in every pass, however many there turn out to be. While a driver does lost work again, it shows the most that it has reached.
