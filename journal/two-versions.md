# Versions 0.1 and 0.2, side by side

Version 0.1, which was never published, was quick at a plain census and took 30 s or more for regions and core areas.
Version 0.2 answers every kind of job on 120 G cells within 2.5 s on 800 workers. A few jobs on cities and on noise got slower.
This entry keeps the full tables of both versions, with every target, met or missed.

## An analyst's day

`bench/day.py` makes two maps of 120 G cells, and sends jobs of eight kinds one after another, each from a new client. Reclasses
and polygons are new each time, and all kinds but the first put a habitat against the rest. A wait runs from submitting to holding the
result. The target for each is 2 x core-seconds / workers + 0.8 s.

The machines were VMs whose processors differ by up to a factor of two, joined by tunnels with round trips of 2 ms. Three were control
nodes, and eight were a Ceph store that delivered about 0.8 GB a second. **These are few jobs, so the worst is not a p99.**

### 800 workers on 100 machines

The turns were new code, 0.1, and new code again. The first had the jobs that 0.1 had, and lacked only the Parquet table. The second
was f34db05, "cluster: a new format version for the polygons in tasks", with other jobs.

| Kind | 0.1, one job, s | First turn, median and worst of 3 | Second turn | Target | Core-seconds: 0.1, first turn |
|---|--:|--:|--:|---|--:|
| A light reclass | 0.32 | 0.29, 0.34 | 0.32, 0.33 | met | 6.4, 7.9 |
| Habitat | 0.28 | 0.24, 0.27 | 0.35, 0.43 | met | 14.9, 14.0 |
| A large window | 0.89 | 0.25, 0.25 | 0.33, 0.59 | met | 20, 14 |
| 48 countries | 6.6 | 0.64, 0.72 | 0.81, 0.88 | met | 47, 32 |
| 3,000 districts | 33 | 1.95, 2.30 | 2.34, 2.48 | **missed**: 1.0 s | 177, 58 |
| A 10 km grid | 29 | 1.38, 1.64 | 1.45, 1.52 | **missed**: 1.0 s | 200, 59 |
| Medians | 1.15 | 0.44, 0.45 | 0.69, 0.73 | met | 22, 37 |
| Core areas at depth 10 | given up after 40 | 1.04, 1.14 | 0.89, 1.23 | met | unknown, 213 |

None of the new code's jobs read any cells from the store. Those of 0.1 read up to 24 GB. For 0.1, the habitat wait and the first two rows'
core-seconds are medians of three separate jobs; its habitat job in the day took 19.6 s, which we did not trace.

- **Districts** spend 0.7 to 1.0 s in submitting 39 MB of GeoJSON, 0.9 to 1.1 s in computing, and 0.3 s in downloading. The work itself is about
  0.1 s. We suspect that the rest of the computing is 15 MB of polygons passing twice through one broker ([more](many-polygons.md)).
- **The grid** spends 0.8 s in computing and 0.5 s in downloading 60 MB of JSON.

| | 0.1 | Now | Target |
|---|---|---|---|
| Bytes in the store for one map | 44.6 GB | 5.8 GB | 8.9 GB: met |
| From starting an import to the first answer | 87, 91 s on 64 workers | 20, 20 s on 64; 22, 22 s on 800 | 30 s: met |
| The first jobs after an import | 0.4 to 29 s on 64 workers | 2.7 to 9.6 s on 64; 0.8 to 8.7 s on 800 | 6 s: **missed** |
| The first jobs on 800 new workers | not measured | 12.6, 7.6, 6.8, 4.0, 1.3, 0.9, 1.1 s in turn | 6 s: **missed** |
| Every patch, from submitting to holding the file | 89 s, 13.4 GB of CSV | 21, 24, 24 s, 2.6 GB of Parquet | 18 s: **missed** |
| 250 habitat jobs at once | 36 s here, and 18 s on other machines | 14.0, 13.4 s; a third of the cores busy | 4 s: **missed** ([why](bursts.md)) |
| A small window meanwhile, the worst of about 30 | 13.6 s | 1.8, 1.5 s | 0.3 s: **missed** |

The rows about imports were measured before tasks carried their own polygons, and before medians used histograms. The first answer after an
import reads every cell once and takes 6 to 9 s, so the store sets that pace. In 0.1 a plain job was quick at once, because the import itself
waited for the caches.

### 64 workers on 64 machines

One turn each, with the same 24 jobs. The new code was that of the first turn above.

| Kind | 0.1, median and worst of 3, s | Now | Jobs over their target | Core-seconds: 0.1, now | Most from the store, MB: 0.1, now |
|---|--:|--:|--:|--:|--:|
| A light reclass | 0.56, 1.56 | 0.89, 1.36 | 0 | 12, 14 | 0, 9 |
| Habitat | 0.78, 0.87 | **1.14, 1.51** | 0 | 19, 27 | 0, 96 |
| A large window | 0.89, 1.35 | 0.91, 1.38 | 0 | 17, 15 | 204, 124 |
| 48 countries | 5.3, 6.5 | 2.2, 3.0 | 1 | 53, 47 | 6,361, 82 |
| 3,000 districts | 19, 22 | 3.7, 5.6 | 3 | 129, 83 | 23,180, 884 |
| A 10 km grid | 17, 18 | 3.7, 4.8 | 3 | 119, 89 | 20,034, 687 |
| Medians | 7.5, 9.4 | 2.3, 2.6 | 1 | 47, 52 | 0, 6 |
| Core areas at depth 10 | 51, 54 | 5.9, 6.6 | 0 | 938, 166 | 72,424, 1,067 |

Two targets are missed here. **Plain and habitat jobs are slower than in 0.1,** and **warm jobs read from the store.** We did not trace either.
Each worker had 5.4 GB of cache and 4 GB of memory, so some indexes probably came from its disk. And a leaf that waits 1.5 s for its pool is
offered to idle workers of other pools, which must fetch its cells.

### How the answers were checked

The new code ran each of 695 distinct jobs again from the cells, in other tiles and without the index. All 1,865 answers of both versions were the
same to the bit. That check shares the code that places polygons, and it does not cover the rows of the patch tables.

## 0.1 against 0.2 on one machine

From a GeoTIFF, no median wait grew by more than 7%, which is about how much turns differ. Districts, core areas and the import are faster
on every map. From an import, **some jobs on cities and on noise are slower**; those that lost over 15% are in bold.

Release 0.1 (959171c) and 7d72ec2, "graph: pure noise gets no index, while real cities still do", took five turns each
at `run` on all 32 cores. Each job's digests and figures were the same in both versions, from the file and from the import.
To repeat it, run `bench/versions.py OLD NEW` with these arguments:

| Map | G cells | Arguments |
|---|--:|---|
| Continent | 3 | `continent --size 60000x50000` |
| Dense: synthetic city throughout | 1 | `dense` |
| Rhode Island: real NLCD, mirrored | 1 | `nlcd_rhodeisland_30m.tif` |
| Ecuador: real WorldCover, mirrored and put on a grid in degrees | 1 | `worldcover_ecuador_10m.tif --degrees` |
| Noise | 0.19 | `percolation --size 16000x12000` |

All jobs but the plain one use a habitat reclass. The grid's squares have a side of 1,000 cells, and cores have a depth of 10.
Waits are medians in seconds, with the worst turn in brackets. The pairs are medians for 0.1 / 0.2.

| Map | Job | File: 0.1 | 0.2 | Core-seconds | Peak MB | Import: 0.1 | 0.2 | Core-seconds | Peak MB |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Continent | plain | 0.339 (0.365) | 0.326 (0.365) | 6.5 / 6.4 | 262 / 256 | 0.043 (0.051) | 0.040 (0.041) | 0.4 / 0.4 | 136 / 139 |
|  | habitat | 0.260 (0.296) | 0.263 (0.319) | 4.9 / 4.8 | 159 / 159 | 0.058 (0.070) | 0.058 (0.063) | 0.8 / 0.8 | 265 / 274 |
|  | large window | 0.232 (0.239) | 0.226 (0.265) | 3.8 / 3.8 | 158 / 159 | 0.067 (0.076) | 0.059 (0.117) | 1.2 / 0.9 | 362 / 393 |
|  | 3,000 districts | 0.833 (0.853) | 0.670 (0.698) | 9.3 / 9.1 | 1,383 / 1,385 | 0.476 (0.494) | 0.312 (0.374) | 3.0 / 2.9 | 370 / 383 |
|  | grid | 0.490 (0.548) | 0.494 (0.560) | 7.8 / 7.6 | 1,338 / 1,325 | 0.168 (0.179) | 0.172 (0.195) | 2.2 / 2.1 | 308 / 313 |
|  | medians | 0.532 (0.560) | 0.553 (0.559) | 5.4 / 5.4 | 215 / 215 | 0.322 (0.337) | 0.084 (0.094) | 1.1 / 1.6 | 320 / 393 |
|  | cores | 1.093 (1.126) | 0.542 (0.567) | 26.8 / 11.8 | 1,699 / 853 | 1.128 (1.142) | 0.293 (0.317) | 30.9 / 6.5 | 1,457 / 635 |
| Dense | plain | 0.357 (0.365) | 0.337 (0.353) | 5.7 / 6.2 | 309 / 305 | 0.064 (0.088) | 0.063 (0.080) | 0.9 / 0.9 | 291 / 293 |
|  | habitat | 0.258 (0.282) | 0.263 (0.291) | 3.3 / 3.3 | 162 / 163 | 0.252 (0.290) | 0.254 (0.320) | 3.9 / 4.1 | 903 / 923 |
|  | large window | 0.235 (0.260) | 0.241 (0.257) | 2.3 / 2.3 | 162 / 163 | 0.231 (0.262) | **0.286 (0.294)** | 3.0 / 3.4 | 1,011 / 1,278 |
|  | 3,000 districts | 0.680 (0.829) | 0.497 (0.523) | 5.3 / 5.2 | 1,142 / 1,162 | 0.615 (0.781) | 0.482 (0.508) | 4.4 / 4.1 | 652 / 677 |
|  | grid | 0.370 (0.379) | 0.361 (0.418) | 4.3 / 4.3 | 1,105 / 1,108 | 0.259 (0.276) | 0.272 (0.292) | 3.4 / 3.2 | 610 / 615 |
|  | medians | 0.370 (0.401) | 0.374 (0.383) | 3.1 / 3.2 | 195 / 195 | 0.501 (0.523) | 0.467 (0.505) | 4.6 / 7.4 | 928 / 1,072 |
|  | cores | 0.492 (0.521) | 0.339 (0.366) | 9.8 / 6.6 | 695 / 398 | 0.818 (0.865) | 0.429 (0.452) | 20.1 / 6.5 | 823 / 1,062 |
| Rhode Island | plain | 0.326 (0.344) | 0.325 (0.339) | 5.9 / 5.8 | 402 / 405 | 0.099 (0.225) | 0.076 (0.079) | 1.4 / 1.0 | 498 / 353 |
|  | habitat | 0.272 (0.292) | 0.262 (0.275) | 3.9 / 3.9 | 253 / 252 | 0.131 (0.220) | 0.110 (0.183) | 2.6 / 2.1 | 718 / 598 |
|  | large window | 0.221 (0.235) | 0.236 (0.252) | 2.7 / 2.7 | 250 / 249 | 0.115 (0.225) | **0.258 (0.270)** | 2.1 / 2.2 | 619 / 941 |
|  | 3,000 districts | 0.795 (0.909) | 0.633 (0.722) | 6.3 / 6.4 | 1,171 / 1,191 | 0.656 (0.679) | 0.423 (0.502) | 4.2 / 3.9 | 671 / 682 |
|  | grid | 0.503 (0.523) | 0.515 (0.526) | 5.6 / 5.6 | 1,157 / 1,153 | 0.283 (0.359) | 0.227 (0.274) | 3.2 / 2.8 | 643 / 648 |
|  | medians | 0.314 (0.348) | 0.334 (0.347) | 4.1 / 4.2 | 261 / 260 | 0.213 (0.231) | **0.260 (0.305)** | 2.5 / 4.2 | 750 / 815 |
|  | cores | 0.616 (0.632) | 0.410 (0.426) | 11.3 / 7.2 | 813 / 473 | 0.639 (0.661) | 0.330 (0.332) | 16.1 / 6.0 | 929 / 1,160 |
| Ecuador | plain | 0.272 (0.293) | 0.222 (0.243) | 4.9 / 4.0 | 337 / 237 | 0.047 (0.053) | 0.048 (0.055) | 0.6 / 0.6 | 143 / 145 |
|  | habitat | 0.215 (0.230) | 0.190 (0.216) | 3.6 / 3.1 | 236 / 190 | 0.052 (0.055) | 0.047 (0.068) | 0.6 / 0.6 | 235 / 238 |
|  | large window | 0.157 (0.176) | 0.155 (0.167) | 2.5 / 2.2 | 235 / 189 | 0.072 (0.078) | 0.058 (0.068) | 1.3 / 0.8 | 393 / 392 |
|  | 3,000 districts | 0.654 (0.682) | 0.469 (0.487) | 6.0 / 5.4 | 1,171 / 1,178 | 0.472 (0.512) | 0.291 (0.300) | 2.8 / 2.5 | 327 / 350 |
|  | grid | 0.400 (0.442) | 0.389 (0.436) | 5.5 / 4.8 | 1,147 / 1,128 | 0.117 (0.134) | 0.125 (0.130) | 1.6 / 1.5 | 270 / 276 |
|  | medians | refused | 0.663 (0.765) | - / 15.6 | - / 263 | refused | 0.253 (0.279) | - / 4.4 | - / 475 |
|  | cores | 0.477 (0.522) | 0.335 (0.349) | 10.4 / 6.5 | 708 / 427 | 0.600 (0.648) | 0.240 (0.245) | 16.1 / 5.0 | 755 / 606 |
| Noise | plain | 0.346 (0.362) | 0.283 (0.434) | 3.3 / 3.3 | 646 / 645 | 0.225 (0.294) | **0.300 (0.329)** | 3.9 / 2.4 | 738 / 434 |
|  | habitat | 0.119 (0.145) | 0.114 (0.141) | 0.6 / 0.7 | 124 / 124 | 0.053 (0.064) | **0.086 (0.122)** | 0.9 / 0.6 | 238 / 240 |
|  | large window | 0.111 (0.135) | 0.112 (0.123) | 0.5 / 0.5 | 127 / 128 | 0.052 (0.067) | **0.079 (0.082)** | 0.7 / 0.4 | 219 / 185 |
|  | 3,000 districts | 0.408 (0.606) | 0.265 (0.333) | 1.5 / 1.4 | 321 / 341 | 0.380 (0.422) | 0.324 (0.352) | 1.6 / 2.3 | 417 / 707 |
|  | grid | 0.125 (0.140) | 0.124 (0.144) | 0.9 / 0.9 | 301 / 304 | 0.063 (0.076) | **0.077 (0.091)** | 1.1 / 1.3 | 358 / 630 |
|  | medians | 0.115 (0.148) | 0.120 (0.158) | 0.7 / 0.7 | 123 / 124 | 0.048 (0.054) | **0.082 (0.108)** | 0.7 / 0.6 | 239 / 240 |
|  | cores | 0.188 (0.239) | 0.155 (0.177) | 2.0 / 1.6 | 204 / 144 | 0.191 (0.203) | 0.090 (0.177) | 3.8 / 1.8 | 334 / 806 |

`import --to` itself. Unlike a cluster's store, its folder holds the indexes as well as the cells.

| Map | 0.1 | 0.2 | Core-seconds | Peak MB | GeoTIFF, MB | Folder, MB |
|---|--:|--:|--:|--:|--:|--:|
| Continent | 2.683 (2.974) | 2.072 (2.191) | 60.4 / 44.1 | 2,920 / 3,149 | 223 | 1,111 / 1,039 |
| Dense | 7.303 (7.543) | 4.744 (5.103) | 104.5 / 84.8 | 9,185 / 8,414 | 199 | 2,162 / 2,108 |
| Rhode Island | 4.680 (5.090) | 3.722 (4.828) | 73.3 / 65.3 | 7,492 / 6,896 | 151 | 1,663 / 1,770 |
| Ecuador | 1.502 (1.550) | 1.291 (1.305) | 30.2 / 23.9 | 2,558 / 2,645 | 83 | 703 / 669 |
| Noise | 0.360 (0.428) | 0.347 (0.378) | 2.4 / 2.1 | 355 / 321 | 34 | 36 / 26 |

We have not profiled the jobs that got slower:

- **A large window on imported cities** takes 1.2 to 2.2 times as long, for at most 15% more processor time. Two earlier
  sets of turns showed the same. On these maps the window is no faster than from the GeoTIFF.
- **Medians from an import** take 1.4 to 1.6 times the processor time, because they need several passes. The wait is a
  quarter of 0.1's on the continent, but a fifth longer on Rhode Island.
- **Imported noise** waits 0.01 to 0.08 s longer in five kinds of job. Four of them use less processor time than before.

The same comparison found two larger losses, which were mended before this commit. Districts took 0.3 s longer on every map.
And noise was given an index, which made its import 30 times as large and most of its jobs five to eight times as slow.

## Release 0.1

The rest of this page was measured on release 0.1 and its forerunners, unless a row says otherwise.

Timed jobs have the default metrics and a random reclass that keeps at least six classes. The map is
the synthetic `continent` unless named: 3 G cells is 60,000 x 50,000, and 120 G is 400,000 x 300,000.
Figures separated by commas are separate runs.

| Hardware | |
|---|---|
| **One machine** | A 32-core AMD EPYC VM that ran nothing else. |
| **100 machines** | 8-core VMs (EPYC where we looked, and up to twice as fast as one another), with 800 workers in 200 pools, three more as control nodes, and four as a Ceph store with its disks in memory. Round trips take about 2 ms, through tunnels that use the nodes' cores. Each set of such machines differs, so compare only figures that took turns on one. |

## One machine

On fdeca50, "packed: prefetching rests when the store is slow, so that jobs do not queue behind it". A word in the
last column is a row of `bench/targets.py FOLDER ROW`. Rows marked † are of b764164, "graph: a narrow pack of noise
gets no graph, as a whole one gets none". "Was" is 7081919, which took turns with it on the same jobs.

| What | Target | Measured | | To repeat it |
|---|---|---|---|---|
| One core, imported Ecuador, 3 x 3 (181 M cells) † | 18 times scikit-image | 83, 85, 86 times: 0.029 s against 2.4 s (was 74, 74, 75) | met | `bench/one_core.py MAP.tif --repeat 3` |
| The same, 8-way † | within 15% of 4-way | 3, 4, 4% slower (was 13, 13, 12); from the GeoTIFF 1, 2, 4% | met | the same |
| One core, from the GeoTIFF † | 7 times | 7.05, 6.99, 7.10 times (was 5.89, 5.87, 5.87) | **on the line**: met in two runs of three | the same |
| 32 threads, 120 G † | 85% of linear | 48, 53, 48%: 0.35, 0.31, 0.36 s (was 49, 46, 47%: 0.52, 0.46, 0.54 s). 32 separate processes reach 56, 65, 59%. | **missed** | `scaling` |
| The same, 3 G † | | 22, 23, 16%: 0.026, 0.024, 0.029 s (was 10, 8, 10%: 0.067, 0.079, 0.071 s) | **missed** | `scaling` |
| The same, 3 G from cells † | | 59, 59, 62%: 0.21, 0.23, 0.20 s (was 48, 47, 46%: 0.30, 0.35, 0.31 s) | **missed** | `scaling` |
| 120 G cells † | cost per cell within 10% of 3 G's; under 8 GiB | 25, 26, 6% less on one thread; 0.5 GB on 32 | met | `scaling` |
| The same on 32 workers | 1.2 times `run` | once: 1.31 times, 0.433 s against 0.330; worst job 0.52 s. It was 0.59 to 0.64 s, and 1.04 times, before `run` got faster. | **missed** | `cluster` |
| 3 G cells, 1,000 workers | `run` + 1 s | median 0.054, 0.053 s; worst 0.069 s; `run` 0.025 s | met | `workers` |
| Keeping the patch table, 3 G | 3 times the core-seconds | as Parquet, on 6 workers of a busy machine: 4.6 times, 0.83 against 0.18 | missed | `table` |
| | 8 bytes a patch | 4.0 to 4.6; 10.5 to 11 on [maps in degrees](patch-table.md) | met, but not in degrees | `table` |
| 3,000 districts over 3 G cells (e351848) | 3 times the plain census | 11 times: 3.39 (3.01 to 3.84) core-seconds against 0.30; 6 times if both regroup classes ([why](chips.md)) | **missed** | `bench/regions.py MAP SIZE` |
| Cities against deserts, `run` on 120 G † | within 15% of perfect balance | 10, 10, 11% over from graphs (was 20, 60, 30), and 10, 14, 10% on other jobs; 1% from cells; 162 to 212% with an equal area for each core | met | `balance`, `scaling` |
| An ocean, 3 G cells in 256,410 tiles | no slower than `continent`; 512 MB | once: 0.27 s against 0.49 s; 81 MB | met | `ocean` |
| 2.25 G border labels: a 3 G checkerboard in tiles of 4 | 512 MB | once: 96 MB, in 33 s | met | `borders` |

The release's code (35d419e) repeated the rows of one core and of 32 threads, in turns with db5412f, and their ranges
overlapped. Its figures: imported, 82, 90, 86 times scikit-image; from the GeoTIFF, 6.94, 7.20, 7.00 times; 32 threads at
120 G, 52, 53, 47% of linear, in 0.34, 0.33, 0.41 s.

Balance is the wall time over an even share of the core-seconds; for equal areas, the slowest of 32
windows over their mean. It was not measured on a cluster.

## 100 machines

120 G cells, on e168e66, "journal: the last count of random jobs against verify".

| What | Target | Measured | | To repeat it |
|---|---|---|---|---|
| **Warm, p99 of 300 jobs** | core-seconds / cores + 1.5 s = 1.51 s | **0.274 s** (median 0.192, worst 0.369; 5.2 core-seconds) | met | `bench/day.py --kinds light --gap 0` |
| 10% of the workers killed | 3 s more | worst 0.36, 0.49, 0.46 s | met | the same, making the fault meanwhile |
| The same, and back at once with empty disks | | once: worst 1.23 s, and no job read from the store | | the same |
| 5% frozen | 3 s more | 1.01, 1.03, 1.05 s | met | the same |
| The driving control node killed | 3 s more | 0.91, 0.43, 0.52 s | met | the same |
| Cold | 1.5 times what the store allows | 21.6 s for 11.6 GB, which 400 copies of `curl` read in 21.6 s too. On another set of machines, 26.2 against 21.2 s. | met | the step `cold` |
| 250 jobs at once: acknowledged | 1 s | 0.49 s at worst, in six runs | met | the step `burst` |
| Small windows meanwhile | 2 s at p99 | worst 0.64 to 0.91 s, of only 12 to 17 a run | met | the same |
| Cores on useful work | 70% | 23 to 26%; all done in 6.9 to 7.4 s. With `census_slots` at 8: 26, 30%, in 6.0, 5.4 s. | **missed** | the same |

Taking turns on those machines with 7081919, 100 warm jobs each time:

| | Median, s | p99, s | Worst, s | Core-seconds |
|---|---|---|---|---|
| 7081919 | 0.261, 0.276, 0.280 | 0.422, 0.437, 0.369 | 0.580, 0.439, 0.384 | 7.8, 8.2, 8.1 |
| e168e66 | 0.209, 0.211, 0.212 | 0.252, 0.299, 0.256 | 0.273, 0.370, 0.279 | 6.1, 6.2, 5.8 |

That older code had a median of 0.15 s and a p99 of 0.38 s on an earlier and quicker set of machines, where frozen
workers cost it 0.4 to 0.8 s. We did not time it under faults on this set, so we cannot say whether the 1.0 s above is
the machines' doing or the new patience's. [The first jobs on a map](caches.md) are a story of their own.

### Later code, on 90 G cells

On 8e73a93, "engine: a process that was frozen does not take that for a slow lane", which differs from the release only in how it
checks VRTs and replaces files. The store was one machine, and had no room for 120 G. Each row is one run, and all 315 digests equalled `run`'s.

| What | Measured | To repeat it |
|---|---|---|
| The import, without chips, and the first copy of it in the caches | 79 s | `synth --name MAP --size 346000x260000 --no-chips` |
| The first job, 3 s later | 0.38 s. On 120 G cells it had been 16 to 20 s. | `bench/day.py import report --kinds light` |
| The next nine | 0.21 to 0.52 s | the same |
| 200 back to back | median 0.177, p99 0.259, worst 0.397 s; 3.1 core-seconds | `bench/day.py day report --kinds light --gap 0 --rounds 200` |
| 5% frozen three times, within two minutes of the import | the worst three: 0.95, 0.99, 1.02 s | the same |

## The misses

- **From a GeoTIFF** there is no margin. Of the 0.35 s, [the scan](kernel.md) is 40%, inflating
  22%, and loading GDAL and PROJ about 15%.
- **32 threads.** This machine cannot give 85%: even 32 separate processes reach only 56 to 65% at 120 G
  cells, as if its cores were halves of 16. `run` reaches 81 to 86% of that. At 3 G the whole wait is 26 ms,
  in which each thread must start, touch its memory and label six packs ([more](threads.md)).
- **32 workers against `run`.** Both use the same 9.4 core-seconds. The cluster's 0.10 s more is about 0.02 s of
  ledger and HTTP, and the rest, which we have not profiled, is dispatch and pools that end unevenly.
- **Busy cores in a burst.** 70% would be 110 jobs a second, and we pass 35 to 53. The limit was the bytes through the
  control nodes, so we halved the tasks of a busy lane and the bytes of a summary ([dispatch](dispatch.md)).
  A job of a burst now computes for 0.21 s, but holds one of the twelve slots for 0.34 s, until its result is stored and
  its end committed. Freeing the slot sooner is the next thing to try. On 384 workers, 64 to 67% of the cores were busy.

## Against the baseline

One machine, 3 G cells, 20 jobs back to back, taking turns. The tag `baseline`
(65ebaac) labels cells; 35d419e, the release's code, uses [graphs](stored-form.md). Every answer was checked in other tiles.

| | Workers | Median wait, s | Worst wait, s | Core-seconds |
|---|---|---|---|---|
| `baseline` | 32 | 0.379, 0.388, 0.342 | 0.434, 0.412, 0.392 | 7.5, 7.3, 7.0 |
| 35d419e | 32 | 0.050, 0.052, 0.046 | 0.056, 0.062, 0.052 | 0.29, 0.31, 0.28 |
| `baseline` | 1,000 | 0.373, 0.344, 0.329 | 0.975, 0.426, 0.376 | 8.3, 8.1, 7.6 |
| 35d419e | 1,000 | 0.053, 0.055, 0.052 | 0.070, 0.079, 0.067 | 0.30, 0.32, 0.31 |

The price is paid at import. With synthesis it takes 2.8 to 4.1 s instead of 0.6 to 0.8, stores 1,111 MB
instead of 210, and brings a worker to 200 to 276 MB instead of 50 to 59. At 120 G cells it stores 44.6 GB, which took
800 workers 127 s on the store above. Of those, 11.6 GB are graphs and 24.3 the [chips](../docs/guide/regions.md#cost-and-limits)
for regions, which `--no-chips` leaves out. [Other programs](../docs/explanation/peers.md) are compared apart.

## Where the time goes

![The wait against workers, and against cells](../docs/images/waits.png)

![One job: its 16 parts, then the driver, then the whole wait of 192 ms](../docs/images/timeline.png)

Each bar is a lead with about 25 leaves. `bench/plots.py LOG` draws both pictures.

**The distance to the limit.** The job's 5.2 core-seconds would take 6.5 ms on 800 cores, so the median
wait is 30 times the limit. By the medians of 300 jobs:

| | ms |
|---|--:|
| A leaf's work: only 400 leaves, since [more were slower](dispatch.md) | 13 |
| Dispatch, uneven leaves and the leads' merges, until the last part ends | 92 |
| From there until the driver has the answer | 30 |
| Outside the driver: the ledger, storing the result, and HTTP | 54 |

The slowest jobs take 100 to 200 ms more, at any of these steps. It is not TCP's retransmissions, and may be whole VMs pausing.

## A cost model

[A later one](planet.md#the-cost-model) has replaced this.

For N G cells of `continent` on W workers with a core each and warm caches:

```
leaves = max(min(2 W, 35 sqrt(N)), 3 N)          as the plan cuts this land
wait   = 0.03 + 0.047 N / min(W, leaves) + 0.1 sqrt(N / 120) seconds
         fixed  the graphs                 seams, which grow as the map's side
```

| G cells | Workers | Model, s | Measured median, s | |
|--:|--:|--:|--:|---|
| 3 | 1 | 0.187 | 0.184, 0.187 | fitted |
| 120 | 800 | 0.145 | 0.147; 0.192 | fitted to the first of two sets of machines |
| 3 | 4 | 0.081 | 0.072, 0.075 | |
| 3 | 16 | 0.055 | 0.051, 0.048 | |
| 3 | 32 | 0.050 | 0.048, 0.049 | |
| 3 | 1,000 | 0.048 | 0.054, 0.053 | on only 32 cores |
| 120 | 32 | 0.31 | 0.43 (mean) | on one machine, where the work costs 9.4 core-seconds |
| 120 | 10,000 | 0.14 | not measured | |
| 3,400 | 800 | 0.76 | not measured | the global mosaic |
| 3,400 | 10,000 | 0.58 | not measured | the global mosaic |

So it can be low by a third, and the last three rows are only estimates.

- **10,000 workers** would not shorten the continent's wait, which already uses only 400. Nor would
  they shorten a burst, whose limit is in the control nodes.
- **The global WorldCover mosaic** holds 3,400 G cells in a box of 7,500 G, and its gaps are never read.
  If its land is like `continent`, a job is 160 core-seconds in 10,000 leaves. The model has no term for
  each answer, but going from 385 leaves to 1,600 cost 0.3 ms a leaf, which here would add 3 s. In
  [degrees](../docs/guide/lon-lat.md) graphs take twice the room: some 660 GB, or 3.3 GB in each cache of 200 pools,
  and 20 minutes for a cold job at the rate above.

## How the answers at 120 G cells were checked

On another machine, from a map synthesized afresh. The digests of 1,058 jobs on 800 workers equalled those
of `run` from graphs: all 300 of the warm run, the 300 that took turns, 258 under faults or with cold caches, and 200 drawn
from the bursts. Five also equalled those of `run --tile 1000`, which labels the cells. And `run` equalled `verify` on two
windows of 19.6 G cells of that map, one 4-way and one 8-way.

An earlier version had three whole maps of that size, of another seed, checked by `verify`, at 40 minutes each. The
present code gives the digests of 7081919, which labels as that version did, on 40 jobs of 40.
