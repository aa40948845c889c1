# What a small landscape costs a worker

A farm's census is a few microseconds of labeling inside hundreds of reading, opening and reporting.
A report is now written once, as text, and true sizes are added up inside the scan.
Opening a layer and writing its `run` are what is left, and cost more than its report.

All figures are from `perf` on a worker of a local cluster, with 40 maps of 36 M cells in degrees. The machine's load was 40 to 150, so only the shares count.

## The report

| Cause | Share of the worker's time | Change |
|---|--:|---|
| Histograms and largest patches were trees of JSON, and then printed | The whole report was 23% of a farm in 40 years | They are written as text. The report is then 12%. |
| A window's report was printed, parsed, copied and printed again | Parsing alone was 18% of a window of 256 x 256 | A query takes the numbers as text, and only the warnings and `run` are a tree. |
| Each layer searched the catalogue for its metrics, several times over | 7% of a farm | A thread remembers its last selection. |

A window's worker time fell from 2.2 or 2.9 ms, in two runs, to 1.4 ms. That includes the reading of single blocks, which came at the same time.

With four metrics in place of 60, a farm's 40 years still take 180 kB of 290, since histograms and largest patches always come. Leaving those out
would break programs that follow the manual of 0.3.0, so they stay.

## True sizes

On a map in degrees, a second pass over each tile's runs added up areas and lengths. It took 23% of a town's census, and the scan itself 18%.
It walked two rows of runs side by side, so each step waited for the one before.

The scan already lists each edge and each run's contacts, without branches. Multiplying those by their row's sizes gives the same integers, and the second pass is gone.
A census of 81 M cells from their blocks on one thread, five times in turns, took these core-seconds:

| Before | 0.081 | 0.104 | 0.103 | 0.108 | 0.110 |
|---|--:|--:|--:|--:|--:|
| **After** | 0.088 | 0.085 | 0.090 | 0.093 | 0.090 |

## What is left

Of a farm's worker time, 10% opens each layer (its order is copied, and its request parsed and fitted again) and 9% builds and prints a `run` that is the same for all 40.
Doing either once would need proof that nothing in it depends on the layer, and a map's legend, fill and warnings may. It would save under 2 ms of a farm's 40 years.
