# H603: a change by many small regions took a worker past its memory

Found by the independent test of the cluster.

**How it showed.** A `change` by a grid of 8 cells, on two maps of 4,096 x 4,096 with 12 classes of noise, took a worker of one core to 1.4 GiB.

**Cause.** `SumsByRegion` kept the sums of every region until the end of its task's rectangle, and never asked the task's meter. Those sums are small blocks, which the ceiling does not refuse.

**Fix.** A region that lies within one tile is reported as soon as it is added up. The meter is asked after each region, also when parts are joined. Densities by region share that code.

| Grid | Before | After |
|---|---|---|
| 8 | 1,403 MiB, failed | 143 MiB, refused as a result of over 512 MiB |
| 16 | 802 MiB, failed | 82 MiB, done |
| 40 | 204 MiB, done in 3 s | 70 MiB, done in 2 s |
| 80 | 95 MiB, done in 1 s | 62 MiB, done in 1 s |

These are the worker's peaks, from one run each on a busy machine.

**Test.** `tests/regressions/limits/test_memory_of_sums_by_region.py`.

**Cost.** None showed in those times.
