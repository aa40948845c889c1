# `run` against two earlier versions

From a GeoTIFF, `run` costs at most 4% more than in ecae389, although it now has every measure. A reported loss of 40% was a false alarm.
Looking for it found a real one: a flag had taken the formulas of patch sizes out of vector code.
From an import, habitat jobs cost a third. But districts and grids cost more without chips, and a city's import waits a quarter longer.

## One false alarm and one regression

A census of CORINE from its GeoTIFF had been measured at 1.5 core-seconds for a G cells, and 40% slower than before. In nine turns on an idle machine, the two versions took
1.00 and 1.01 s, and their profiles had the same shares. The 1.5 came from a run of `bench/folds.py` with seven maps side by side, and the same command now gives 1.07. So it was most likely the machine.

From the import, CORINE really was 40% slower, and we had blamed the fold. A profile showed `patch_sizes_on_target` at four times its old cost, and its code had no vector square root any more.
`--convention` had added `follows_fragstats ? a : b` to the formula of SHAPE, and GCC 12 vectorizes no loop that tests that `bool`. A weight of 0 or 1 gives the same bits.
No test would notice this happening again; `objdump -d build/patchcensus | grep sqrtpd` would.

## The tables

`bench/versions.py OLD NEW` ran on an otherwise idle AMD EPYC VM with 32 cores. On one thread, the new code is "tests: mesh_cbc of an absent class". On 32, it is "import: the shared heap grows once, in huge pages".
Waits are medians in seconds, with the worst turn in brackets, and the pairs are old and new. Every digest, and every figure that both versions report, was the same to the bit.
Imports always use every core.

### ecae389, on one thread

CORINE, with `--size 32768x32768 --threads 1 --turns 9`:

| Job | Old wait | New wait | Core-seconds | Peak MB |
|---|--:|--:|--:|--:|
| import | 0.655 (0.737) | 0.535 (0.578) | 9.72, 5.69 | 951; 912 |
| plain, file | 1.052 (1.189) | 1.014 (1.094) | 1.05, 1.01 | 57; 59 |
| habitat, file | 0.891 (0.957) | 0.847 (0.970) | 0.89, 0.846 | 55; 57 |
| plain, import | 0.041 (0.054) | 0.044 (0.057) | 0.04, 0.043 | 18; 21 |
| habitat, import | 0.032 (0.040) | 0.035 (0.044) | 0.031, 0.033 | 17; 19 |

What is left of the loss from the import is 3 ms. A map of 4 M cells lost 5 ms, so it is probably in starting or reporting.

Ecuador, with `--size 32768x16384 --threads 1 --turns 7`. The rows from the file are the test of "a job that names no measure pays nothing, within 3%".
An earlier set of five turns gave +2, +1 and -2% for them, and nine on CORINE gave +1 and +4%.

| Job | Old wait | New wait | Core-seconds | Peak MB |
|---|--:|--:|--:|--:|
| import | 0.911 (0.939) | 0.906 (1.006) | 12.3, 10.9 | 2,260; 1,577 |
| plain, file | 0.944 (1.139) | 0.956 (1.024) | 0.943, 0.955 | 58; 61 |
| habitat, file | 0.865 (0.893) | 0.848 (0.956) | 0.865, 0.844 | 56; 58 |
| grid, file | 1.071 (1.127) | 1.038 (1.063) | 1.07, 1.04 | 95; 97 |
| plain, import | 0.055 (0.057) | 0.045 (0.048) | 0.054, 0.044 | 20; 22 |
| habitat, import | 0.065 (0.083) | 0.037 (0.046) | 0.064, 0.036 | 22; 21 |
| grid, import | 0.355 (0.407) | 0.828 (0.929) | 0.353, 0.826 | 30; 50 |

### ecae389, on 32 threads, three turns

`continent --size 60000x50000`:

| Job | Old wait | New wait | Core-seconds | Peak MB |
|---|--:|--:|--:|--:|
| import | 2.297 (2.973) | 2.065 (2.230) | 44.9, 36.5 | 3,181; 1,016 |
| plain, file | 0.347 (0.375) | 0.316 (0.346) | 6.34, 6.14 | 258; 261 |
| habitat, file | 0.256 (0.264) | 0.273 (0.293) | 4.92, 4.87 | 159; 162 |
| window, file | 0.233 (0.248) | 0.246 (0.264) | 3.85, 3.83 | 159; 163 |
| districts, file | 0.652 (0.664) | 0.675 (0.710) | 9.3, 8.91 | 1,387; 1,393 |
| grid, file | 0.504 (0.561) | 0.483 (0.523) | 7.88, 7.5 | 1,326; 1,334 |
| medians, file | 0.595 (0.681) | 0.335 (0.354) | 5.49, 5.2 | 215; 262 |
| cores, file | 0.558 (0.570) | 0.544 (0.550) | 12.3, 12 | 838; 856 |
| plain, import | 0.041 (0.043) | 0.054 (0.057) | 0.398, 0.36 | 139; 132 |
| habitat, import | 0.061 (0.063) | 0.040 (0.046) | 0.856, 0.247 | 270; 106 |
| window, import | 0.069 (0.073) | 0.067 (0.069) | 0.961, 0.686 | 395; 241 |
| districts, import | 0.319 (0.373) | 0.401 (0.423) | 2.93, 4.87 | 381; 456 |
| grid, import | 0.167 (0.190) | 0.249 (0.253) | 2.17, 4.04 | 311; 388 |
| medians, import | 0.092 (0.121) | 0.098 (0.119) | 1.56, 0.434 | 409; 194 |
| cores, import | 0.290 (0.297) | 0.261 (0.265) | 6.64, 6.05 | 635; 472 |

Rhode Island, mirrored to 1 G cells:

| Job | Old wait | New wait | Core-seconds | Peak MB |
|---|--:|--:|--:|--:|
| import | 4.002 (4.577) | 5.083 (5.441) | 72.4, 62.8 | 7,062; 1,775 |
| plain, file | 0.284 (0.285) | 0.287 (0.289) | 4.98, 4.94 | 405; 407 |
| habitat, file | 0.235 (0.244) | 0.228 (0.237) | 3.68, 3.73 | 253; 257 |
| window, file | 0.199 (0.200) | 0.206 (0.226) | 2.5, 2.54 | 249; 252 |
| districts, file | 0.495 (0.500) | 0.510 (0.521) | 5.73, 5.75 | 1,191; 1,180 |
| grid, file | 0.397 (0.405) | 0.352 (0.382) | 5.08, 5.11 | 1,159; 1,156 |
| medians, file | 0.282 (0.283) | 0.236 (0.278) | 3.75, 3.76 | 259; 272 |
| cores, file | 0.340 (0.340) | 0.335 (0.340) | 6.53, 6.52 | 474; 479 |
| plain, import | 0.065 (0.072) | 0.066 (0.074) | 0.935, 0.765 | 351; 335 |
| habitat, import | 0.109 (0.154) | 0.063 (0.067) | 2.23, 0.752 | 602; 324 |
| window, import | 0.206 (0.231) | 0.085 (0.090) | 2.11, 1.44 | 956; 527 |
| districts, import | 0.351 (0.373) | 0.411 (0.416) | 3.53, 5.27 | 692; 647 |
| grid, import | 0.196 (0.197) | 0.237 (0.239) | 2.71, 4.44 | 651; 604 |
| medians, import | 0.253 (0.256) | 0.066 (0.070) | 4.16, 0.87 | 801; 336 |
| cores, import | 0.328 (0.348) | 0.300 (0.306) | 6.28, 5.7 | 1,173; 772 |

Ecuador, mirrored to 1 G cells, with `--degrees --kinds plain habitat window`:

| Job | Old wait | New wait | Core-seconds | Peak MB |
|---|--:|--:|--:|--:|
| import | 1.253 (1.261) | 0.880 (0.927) | 24.8, 15.9 | 2,643; 1,344 |
| plain, file | 0.250 (0.263) | 0.244 (0.270) | 4.28, 4.04 | 237; 242 |
| habitat, file | 0.226 (0.233) | 0.220 (0.237) | 3.34, 3.37 | 190; 192 |
| window, file | 0.148 (0.166) | 0.178 (0.180) | 2.22, 2.27 | 188; 192 |
| plain, import | 0.051 (0.057) | 0.044 (0.048) | 0.614, 0.204 | 146; 74 |
| habitat, import | 0.051 (0.053) | 0.035 (0.051) | 0.701, 0.134 | 240; 50 |
| window, import | 0.065 (0.067) | 0.059 (0.060) | 0.774, 0.778 | 408; 232 |

### The baseline, 65ebaac, on 32 threads, three turns

`continent --size 60000x50000 --kinds plain habitat window`. Its import builds no index.

| Job | Old wait | New wait | Core-seconds | Peak MB |
|---|--:|--:|--:|--:|
| import | 0.625 (0.647) | 1.720 (1.797) | 11.4, 35.9 | 371; 1,063 |
| plain, file | 0.470 (0.479) | 0.309 (0.317) | 8.41, 6.06 | 315; 263 |
| habitat, file | 0.355 (0.376) | 0.261 (0.265) | 5.69, 4.93 | 170; 162 |
| window, file | 0.320 (0.332) | 0.261 (0.288) | 4.44, 3.86 | 164; 164 |
| plain, import | 0.448 (0.491) | 0.053 (0.055) | 8.52, 0.349 | 359; 124 |
| habitat, import | 0.324 (0.329) | 0.044 (0.047) | 5.55, 0.224 | 246; 102 |
| window, import | 0.312 (0.327) | 0.061 (0.065) | 4.95, 0.666 | 273; 235 |

### The index, on one thread

`bench/folds.py` ran on ecae389 and on the same new code in three turns, with five maps side by side. These are medians in core-milliseconds for a G cells, old and new.
Single turns differ by up to a quarter.

| Map | Bytes a cell | Build | Habitat | Plain | Light reclass |
|---|--:|--:|--:|--:|--:|
| Continent | 0.295, 0.092 | 9,090; 6,650 | 92, 32 | 55, 56 | 61, 54 |
| In degrees | 0.486, 0.143 | 11,000; 8,500 | 212, 68 | 271, 141 | 258, 130 |
| Ecuador | 0.389, 0.078 | 11,600; 6,960 | 101, 31 | 69, 55 | 80, 49 |
| CORINE | 0.095, 0.012 | 5,220; 1,940 | 14, 11 | 21, 23 | 19, 18 |
| Rhode Island, 16,384 cells across | 1.52, 0.715 | 36,400; 48,700 | 714, 250 | 271, 264 | 272, 220 |

## Against our targets

An earlier round of these tables showed imports that waited two and five times as long as ecae389's, a plain census that cost 17% and 62% more, and four kinds of job on
cities that were slower from the import than from the GeoTIFF. [Cheaper folds](cheap-folds.md) tells what mended those. This is what remains:

- **A habitat job** costs 0.31 to 0.35 of ecae389's core-seconds on one thread, and 0.19 to 0.34 on 32. The target was a quarter. CORINE's was always tiny, and gains little.
- **A plain census** costs no more core-seconds, within the spread of the turns. But on 32 threads the continent's waits 13 ms longer, and we do not know why.
- **A city's fold** takes a third longer to build than its graph and chips did. Its import waits 5.1 s against 4.0, in a quarter of the memory, since only 14 folds fit in that at once.
- **White noise** waits 11 to 20% longer from an import than from the GeoTIFF, [on 32 threads](cheap-folds.md#jobs).
- **Districts and grids** cost 1.5 to 1.9 times as much from an import without [chips](cut-packs.md).
- A window of Ecuador's GeoTIFF waited 0.18 s against 0.15, for the same core-seconds. On the other two maps that loss was 4 to 6%.
