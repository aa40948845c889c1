# One description of each analysis

`run` and the cluster each had their own code for censuses, regions and labelled maps.
Now each analysis is written once, as passes, and two small executors run them.
`run` is as fast as before, because its answers are never turned into bytes.

## The problem

Three pieces of code drove a merge tree: a sweep for `run`, a tree of parts for leads, and the painter's parallel
recursion. `run` sequenced its passes in the command itself, and the driver did so again. An order was a closed
variant, which the worker and the shard loader looked into. A new kind of job needed edits in five folders. No test could
show this; a review of the source did.

## Options

1. **Run the cluster's workloads as they were, on threads.** They speak bytes, so each leaf and merge would encode,
   decode and check an answer, and measure its small outlines. [One machine's threads](threads.md) found that last step
   alone to take 2 ms, about twice a whole pack from its index. Not built.
2. **Typed passes, with bytes only between machines.** Chosen ("exec, analyses, cli: run and the cluster execute one
   description of each analysis"). A reducer keeps what is final, and only summaries climb. `run` has one reducer for each
   thread, and the cluster one for each task. One `PartTree` serves both.

`run` now lists its leaves in advance, where the sweep found them as it went. It no longer asks whether a rectangle
is blank before cutting it; a limit of about 8,192 leaves keeps a vast, blank mosaic cheap instead. A labelled map keeps the
first pass's summaries, as leads do, which saves one census.

`continent`, 3 G cells, six threads on a busy machine, in turns. Medians of 3 or 11 runs, which vary by about 10%.
Every pair gave the same result document.

| Job | CPU before, s | After | Memory before, MB | After |
|---|--:|--:|--:|--:|
| From the GeoTIFF | 4.43 | 4.36 | 98 | 100 |
| From an import | 0.178 | 0.184 | 50 | 49 |
| The same with 32 threads | 0.283 | 0.281 | 130 | 113 |
| 3,000 districts | 3.17 | 3.18 | 258 | 255 |
| A grid | 5.46 | 4.95 | 280 | 293 |
| Core areas, 0.6 G cells | 1.38 | 1.28 | 168 | 167 |
| A labelled map, 0.4 G cells | 6.87 | 6.28 | 219 | 200 |

## What went wrong

The first version copied the totals three times on their way to the report. That showed only with medians, where
totals are large: 2.96 CPU seconds against 2.31. They are now moved.

Larger leaves also showed that the sweep had bounded how much a census of cores reads at once. On a sparse global
mosaic, memory rose from 197 to 304 MB. The surveyor now sets that bound itself, which gives 189 MB.

## What is left

An import has no summaries to join, and implements the cluster's byte-level `Workload` directly. Within one leaf, the
surveyor and the painter still halve their rectangle by plain recursion, on one thread.
