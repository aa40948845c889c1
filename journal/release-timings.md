# `run` against two earlier versions

From a GeoTIFF, `run` costs at most 4% more than in ecae389, although it now has every measure. A reported loss of 40% was a false alarm.
Looking for it found a real one: a flag had taken the formulas of patch sizes out of vector code.
From an import, habitat jobs are cheaper. But imports wait longer on many cores, and so do windows, regions and cities.

## One false alarm and one regression

A census of CORINE from its GeoTIFF had been measured at 1.5 core-seconds for a G cells, and 40% slower than before. In nine turns on an idle machine, the two versions took
1.00 and 1.01 s, and their profiles had the same shares. The 1.5 came from a run of `bench/folds.py` with seven maps side by side, and the same command now gives 1.07. So it was most likely the machine.

From the import, CORINE really was 40% slower, and we had blamed the fold. A profile showed `patch_sizes_on_target` at four times its old cost, and its code had no vector square root any more.
`--convention` had added `follows_fragstats ? a : b` to the formula of SHAPE, and GCC 12 vectorizes no loop that tests that `bool`. A weight of 0 or 1 gives the same bits.
No test would notice this happening again; `objdump -d build/patchcensus | grep sqrtpd` would.

## The tables

`bench/versions.py OLD NEW` ran on an otherwise idle AMD EPYC VM with 32 cores. The new code is "tests: mesh_cbc of an absent class", which is before `--for-regions` and outlines.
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
| import | 2.105 (2.334) | 4.314 (4.431) | 43.1, 71.7 | 3,075; 1,457 |
| plain, file | 0.319 (0.339) | 0.340 (0.366) | 6.21, 6.02 | 257; 260 |
| habitat, file | 0.276 (0.284) | 0.246 (0.247) | 4.76, 4.51 | 159; 163 |
| window, file | 0.224 (0.225) | 0.219 (0.227) | 3.69, 3.54 | 160; 162 |
| districts, file | 0.612 (0.634) | 0.599 (0.612) | 8.84, 8.04 | 1,387; 1,389 |
| grid, file | 0.501 (0.502) | 0.514 (0.528) | 7.51, 6.94 | 1,324; 1,327 |
| medians, file | 0.529 (0.588) | 0.470 (0.476) | 5.33, 4.97 | 215; 232 |
| cores, file | 0.584 (0.588) | 0.573 (0.611) | 11.7, 11.1 | 853; 843 |
| plain, import | 0.043 (0.046) | 0.058 (0.059) | 0.385, 0.452 | 134; 231 |
| habitat, import | 0.053 (0.063) | 0.055 (0.074) | 0.782, 0.445 | 271; 275 |
| window, import | 0.065 (0.068) | 0.100 (0.142) | 0.914, 0.833 | 384; 286 |
| districts, import | 0.340 (0.351) | 0.391 (0.393) | 2.86, 4.54 | 383; 499 |
| grid, import | 0.176 (0.186) | 0.248 (0.252) | 2.17, 3.9 | 316; 422 |
| medians, import | 0.087 (0.097) | 0.085 (0.089) | 1.54, 0.909 | 402; 449 |
| cores, import | 0.353 (0.353) | 0.306 (0.335) | 6.75, 6.32 | 635; 637 |

Rhode Island, mirrored to 1 G cells:

| Job | Old wait | New wait | Core-seconds | Peak MB |
|---|--:|--:|--:|--:|
| import | 3.933 (4.149) | 20.205 (20.479) | 66.4, 111 | 6,929; 1,690 |
| plain, file | 0.283 (0.284) | 0.292 (0.296) | 4.81, 4.94 | 404; 411 |
| habitat, file | 0.236 (0.252) | 0.253 (0.271) | 3.7, 3.78 | 253; 257 |
| window, file | 0.218 (0.227) | 0.194 (0.235) | 2.52, 2.56 | 248; 252 |
| districts, file | 0.510 (0.548) | 0.511 (0.546) | 5.68, 5.64 | 1,190; 1,197 |
| grid, file | 0.398 (0.400) | 0.412 (0.444) | 5.09, 4.85 | 1,160; 1,163 |
| medians, file | 0.267 (0.278) | 0.293 (0.306) | 3.8, 3.95 | 259; 265 |
| cores, file | 0.353 (0.385) | 0.364 (0.420) | 6.67, 6.58 | 473; 478 |
| plain, import | 0.066 (0.068) | 0.095 (0.099) | 0.839, 1.36 | 351; 829 |
| habitat, import | 0.098 (0.106) | 0.115 (0.119) | 1.79, 1.8 | 594; 1,122 |
| window, import | 0.273 (0.308) | 0.314 (0.328) | 1.95, 2.23 | 949; 965 |
| districts, import | 0.512 (0.522) | 0.636 (0.662) | 3.92, 5.51 | 672; 599 |
| grid, import | 0.247 (0.278) | 0.372 (0.380) | 2.86, 4.42 | 647; 588 |
| medians, import | 0.304 (0.319) | 0.408 (0.447) | 3.59, 3.44 | 816; 1,451 |
| cores, import | 0.503 (0.534) | 0.520 (0.528) | 6.58, 6.42 | 1,154; 1,120 |

Ecuador, mirrored to 1 G cells, with `--degrees`:

| Job | Old wait | New wait | Core-seconds | Peak MB |
|---|--:|--:|--:|--:|
| import | 1.250 (1.316) | 1.281 (1.319) | 23.4, 24.4 | 2,631; 1,496 |
| plain, file | 0.228 (0.235) | 0.233 (0.233) | 4.01, 4.11 | 238; 241 |
| habitat, file | 0.212 (0.243) | 0.214 (0.222) | 3.27, 3.27 | 190; 192 |
| window, file | 0.156 (0.182) | 0.156 (0.189) | 2.08, 2.11 | 190; 192 |
| districts, file | 0.481 (0.485) | 0.494 (0.499) | 5.53, 5.44 | 1,179; 1,183 |
| grid, file | 0.352 (0.369) | 0.349 (0.408) | 4.6, 4.54 | 1,127; 1,130 |
| medians, file | 0.581 (0.611) | 0.589 (0.596) | 14.2, 14.4 | 254; 265 |
| cores, file | 0.326 (0.328) | 0.310 (0.317) | 6.3, 6.26 | 427; 430 |
| plain, import | 0.054 (0.054) | 0.044 (0.049) | 0.581, 0.256 | 146; 117 |
| habitat, import | 0.049 (0.057) | 0.045 (0.056) | 0.66, 0.18 | 240; 93 |
| window, import | 0.059 (0.069) | 0.102 (0.105) | 0.743, 0.87 | 383; 213 |
| districts, import | 0.288 (0.374) | 0.369 (0.392) | 2.67, 4.23 | 350; 398 |
| grid, import | 0.136 (0.152) | 0.207 (0.247) | 1.55, 3.52 | 275; 337 |
| medians, import | 0.265 (0.267) | 0.190 (0.203) | 4.53, 3.45 | 481; 216 |
| cores, import | 0.249 (0.254) | 0.243 (0.245) | 5.41, 5.14 | 610; 603 |

### The baseline, 65ebaac, on 32 threads, three turns

`continent --size 60000x50000 --kinds plain habitat window`. Its import builds no index.

| Job | Old wait | New wait | Core-seconds | Peak MB |
|---|--:|--:|--:|--:|
| import | 0.801 (0.811) | 5.276 (5.420) | 12.2, 83.3 | 384; 1,467 |
| plain, file | 0.538 (0.600) | 0.384 (0.393) | 8.9, 6.39 | 319; 259 |
| habitat, file | 0.395 (0.422) | 0.284 (0.318) | 6, 4.82 | 169; 162 |
| window, file | 0.336 (0.342) | 0.223 (0.280) | 4.48, 3.63 | 165; 162 |
| plain, import | 0.470 (0.489) | 0.057 (0.058) | 8.49, 0.439 | 367; 222 |
| habitat, import | 0.314 (0.332) | 0.054 (0.057) | 5.4, 0.414 | 242; 270 |
| window, import | 0.301 (0.302) | 0.087 (0.156) | 4.72, 0.902 | 281; 295 |

## What got worse than in ecae389

We have not profiled these.

- **`import --to` on 32 cores** waits twice as long for the continent, and five times for Rhode Island. It now keeps [within 2 GB](folds.md#memory-while-importing), where it took 3 and 7.
  The continent's import takes 72 core-seconds here, but about 36 on eight threads, so giving memory back is the first suspect.
- **A plain census of an import** takes 17% more core-seconds on the continent and 62% more on Rhode Island, with twice the memory. The target was "no more". On one thread, Ecuador meets it.
- **"Never slower than from the GeoTIFF"** fails on Rhode Island for the window, districts, medians and core areas: 0.31, 0.64, 0.41 and 0.52 s against 0.19, 0.51, 0.29 and 0.36.
  Their core-seconds are no higher than from the file, so the threads probably end unevenly on its 63 packs.
- **Districts and grids** cost 1.4 to 2.3 times as much from an import without [chips](cut-packs.md).
