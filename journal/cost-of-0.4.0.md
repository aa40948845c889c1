# What the fixes of 0.4.0 cost

A census from a GeoTIFF takes 12% longer, and 21% more processor time. Jobs with polygons on a GeoTIFF take 8 to 12% longer, and an import 3 to 5%, which is near the noise.
A whole-map job on a freshly loaded cluster takes 20% longer. Queries take as long as before in two runs of three. Nothing was tuned.

7bab56d9 and ed9fc3b1 took turns, three runs each, on a VM with 32 AMD EPYC cores that ran nothing else. Its host had other tenants. [3cfb5f5d was timed later](#again-on-3cfb5f5d).

## Censuses, imports and polygons

The map has 2 billion cells, but 256 million for the plots. A run does each row five times. A wait is the median of the three runs' medians, with their range, in seconds.
The last two columns give 7bab56d9 first.

| | 7bab56d9 | ed9fc3b1 | Ratio | Worst of all 15 | Core-seconds |
|---|--:|--:|--:|--:|--:|
| A census from the GeoTIFF | 0.298 (0.279 to 0.302) | 0.334 (0.325 to 0.349) | 1.12 | 0.339, 0.390 | 5.41, 6.56 |
| The import | 1.85 (1.77 to 2.00) | 1.90 (1.88 to 1.99) | 1.03 | 3.31, 2.06 | 31.3, 32.5 |
| The import, timed again | 1.86 (1.81 to 1.93) | 1.95 (1.84 to 1.98) | 1.05 | 2.10, 2.25 | 31.0, 32.7 |
| A census of the import | 0.035 (0.034 to 0.038) | 0.041 (0.038 to 0.045) | 1.17 | 0.045, 0.049 | 0.18, 0.22 |
| A census on a cluster of 32 workers, straight after its import | 0.194 (0.174 to 0.207) | 0.233 (0.216 to 0.235) | 1.20 | 0.476, 0.479 | 4.64, 4.89 |
| 16 districts, from the GeoTIFF | 0.472 (0.470 to 0.498) | 0.528 (0.502 to 0.530) | 1.12 | 0.514, 0.567 | 7.27, 8.42 |
| The same, from the import | 0.374 (0.371 to 0.409) | 0.376 (0.365 to 0.435) | 1.01 | 0.438, 0.453 | 5.64, 5.34 |
| 102,400 plots, from the GeoTIFF | 8.89 (8.88 to 9.46) | 9.57 (9.20 to 9.78) | 1.08 | 9.81, 11.20 | 18.8, 20.6 |

Each row's census had the same checksum in all six runs.

One profile of each program, on a GeoTIFF of 268 million cells and another machine, shows where the census's time went. `bytes_in_use` takes 22% of the new program's samples,
which is about the whole difference. `grid/fill_watch.cpp` now calls it on every cell that is read, to find fill that a sample would miss. The other rows were not profiled.

## Queries

[The observatory's mix](../docs/explanation/observatory.md) ran for 30 s at 200 questions a second, on 40 maps of 240 million cells, with three control nodes and eight workers of four cores.
Each figure is the median of three runs, with their range.

| | 7bab56d9 | ed9fc3b1 |
|---|--:|--:|
| Up to a town: p50, in ms | 12.4 (11.2 to 12.8) | 12.5 (12.0 to 17.1) |
| p99 | 123 (110 to 140) | 118 (117 to 201) |
| The worst | 562 (524 to 594) | 611 (561 to 814) |
| New questions about a state or the country: p99, in s | 1.53 (1.41 to 2.13) | 1.64 (1.58 to 2.40) |
| The control nodes' core-ms for a question | 3.94 (3.73 to 3.98) | 4.10 (3.97 to 4.47) |
| The workers' | 72.9 (70.0 to 74.2) | 72.8 (72.3 to 79.6) |

The upper ends of ed9fc3b1 all come from its third run. In that run the VM's cores waited 89 s in all for the host's, against 6 to 38 s in the other five. That may explain it, but the run was not repeated.

No question was refused or failed. In each run, 33 answers were equal to what `verify` or `run` of 7bab56d9 finds in a GeoTIFF that it wrote itself.

## Again, on 3cfb5f5d

We repeated the same commands on a fresh VM of the same kind, three runs each by turns. A census from a GeoTIFF takes 13% longer, and 20% more processor time.
The 20% of the job on a cluster did not show again. **The queries' p99 is 30% higher**, and was higher in each of the three pairs, by 51, 7 and 2%.

| | 7bab56d9 | 3cfb5f5d | Ratio | Worst of all 15 | Core-seconds |
|---|--:|--:|--:|--:|--:|
| A census from the GeoTIFF | 0.310 (0.289 to 0.343) | 0.349 (0.319 to 0.371) | 1.13 | 0.353, 0.396 | 5.65, 6.78 |
| The import | 1.88 (1.83 to 2.07) | 1.93 (1.87 to 1.99) | 1.03 | 3.69, 2.04 | 31.0, 32.4 |
| The import, timed again | 1.98 (1.77 to 2.11) | 1.98 (1.83 to 2.04) | 1.00 | 2.24, 2.17 | 31.8, 32.7 |
| A census of the import | 0.043 (0.036 to 0.044) | 0.045 (0.040 to 0.051) | 1.05 | 0.047, 0.059 | 0.17, 0.40 |
| A census on the cluster | 0.204 (0.192 to 0.228) | 0.209 (0.179 to 0.225) | 1.02 | 0.486, 0.600 | 4.73, 4.02 |
| 16 districts, from the GeoTIFF | 0.507 (0.488 to 0.514) | 0.529 (0.518 to 0.568) | 1.04 | 0.533, 0.666 | 7.37, 8.54 |
| The same, from the import | 0.399 (0.359 to 0.407) | 0.392 (0.388 to 0.433) | 0.98 | 0.436, 0.489 | 5.83, 5.94 |
| 102,400 plots, from the GeoTIFF | 9.39 (9.12 to 9.49) | 9.33 (8.86 to 9.57) | 0.99 | 11.59, 11.02 | 19.6, 19.8 |
| Queries up to a town: p50, in ms | 11.6 (11.3 to 13.2) | 12.4 (12.2 to 14.6) | 1.07 | | |
| p99 | 109 (107 to 133) | 142 (112 to 162) | 1.30 | | |
| The worst | 522 (511 to 580) | 555 (526 to 616) | 1.06 | | |
| New questions about a state or the country: p99, in s | 1.54 (1.43 to 1.77) | 1.54 (1.36 to 2.10) | 1.00 | | |
| The control nodes' core-ms for a question | 3.76 (3.72 to 4.11) | 4.07 (3.96 to 4.36) | 1.08 | | |
| The workers' | 70.9 (69.9 to 74.7) | 72.5 (71.8 to 76.7) | 1.02 | | |

The VM's cores waited for the host's 7, 29 and 13 s in the runs of 7bab56d9, whose p99 was 107, 133 and 109 ms. In those of 3cfb5f5d they waited 56, 33 and 6 s, and it was 162, 142 and 112 ms.
So the host may explain most of the 30%, but three runs cannot show that.

Each census had the same checksum in all six runs. No question up to a town went unanswered, and each run's 33 checked answers were equal.
In 3cfb5f5d, `bench/kinds_land.py` also states its maps' units, so the files differ in that tag. Later commits were not timed.

## The commands

`bench/` is the same in 7bab56d9 and ed9fc3b1. Build each checkout with `./dev build`, install `time`, `python3-gdal` and `python3-numpy`, and run this in each by turns. `OLD` is the program of 7bab56d9, in both.

```
bench/kinds.py typical --units metres --cores 32 --turns 5 --seed 7 --only 'import|census|districts' --ways file import http --sides 45100
bench/kinds.py typical --units metres --cores 32 --turns 5 --seed 7 --only plots --ways file --sides 16000

folder=$(mktemp -d)/cluster
eval "$(build/patchcensus cluster up --dir $folder --workers 8 --set worker_cores=4)"
bench/observatory.py mix --seed 7 --dir $folder --program $OLD --maker $OLD
build/patchcensus cluster down --dir $folder
```

We replaced `figures` in `kinds.py` to print a third decimal and the output's checksum. Its option `--old $OLD` compares the answers too.

A bucket, many machines, a burst of jobs and maps in other formats were not timed here.
