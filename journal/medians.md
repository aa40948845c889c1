# Medians

A median used to send every distinct patch outline up the tree, over 1 MB in one answer.
Now each task sends a small histogram, and the census is repeated within the bucket that holds the middle patch.
The results are the same to the bit, and the limit on maps in degrees is gone, except by region.

## The problem

In 0.1 a job with medians took 5 to 7 s on 800 workers, for 39 core-seconds. Each answer held a sorted map from
(area, perimeter) to a count. A lead decoded and merged those one after another, and the control node then measured
and sorted them all, once for each metric. That part ran on one core, however many workers there were. In degrees hardly
two patches are alike, so memory followed the number of patches, and large maps were refused.

The old checks missed it because every benchmark on a cluster used the default metrics.

## Options

1. **Keep the outlines, in sorted vectors.** One pass, and cheaper merges. But answers still grow with the map, and
   degrees gain nothing. Not built.
2. **Histograms, refined over several passes.** Chosen ("metrics, analyses: exact medians from small histograms, in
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

So `run` keeps the outlines on a projected map without an index, and searches otherwise. `verify` always sorts the
outlines, which makes it an independent check of the search.

## What is left

A region is reported by the task that completes it, in one pass, so regions still carry outlines while they are open.
A search for them would put a range for each region, class and measure into every task. Medians by region
are therefore still refused on a large map in degrees, and a few very large regions still send large answers.

On 48 countries, much of the extra time went on reporting: each outline was measured ten times, for five metrics of its class and of the
landscape, and then sorted. It is now measured once, and each median is selected. On 1.2 G cells and a busy machine, such a job's computing went
from between 0.27 and 0.37 s to between 0.22 and 0.32 s, in eight jobs each, with the same result.

We then measured what regions send, on 3 G cells with six workers and 64 tasks. Each figure is one job with all five patch medians, and in brackets one without.

| | Largest answer, KB | Core-seconds |
|---|--:|--:|
| The whole map, by histograms: every class | 46 (16) | 1.3 (0.24) |
| Two regions, by outlines: every class | 227 (21) | 3.4 (0.72) |
| 48 countries: every class | 247 (36) | 4.6 (1.6) |
| 48 countries: one habitat | 79 (13) | 2.3 (1.3) |

We did not build the search for regions. Its second pass would label every cut pack again. Going by the first row, the countries would then take about 4 core-seconds
in place of 4.6, and districts would take longer than now. It would pay only for a few very large regions, and in degrees, where it would lift the limit.

## A wrong guess

We expected one pass with outlines to be the fastest way on one machine, and first used it for imports too. Keeping
the outlines costs about ten times as much as the census from an index itself.
