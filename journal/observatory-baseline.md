# The observatory before any tuning

The plain census takes as long as in 0.3.0. As a query, a farm in 40 years takes 0.035 s in place of 0.85 s, and a window 0.011 s in place of 0.12 s.
The targets under load are missed: the mix at 200 a second leaves 35% unanswered, 10,000 windows a second 62%, and 4,000 polygons 95%.
Every answer that was checked was right. Nothing was tuned or profiled for this page.

0.3.0 (6f1dbab0) and e9bff3e4, called "new" below, ran on an otherwise idle VM with 32 cores (AMD EPYC), the versions taking turns.
Each figure is the median of three runs, with their range. In the first round the VM waited about a minute of processor time for its host in each version's turn.

## One machine

`bench/versions.py OLD NEW continent --size 60000x50000 --kinds plain districts --turns 3` ran three times. A run's figure is the median of its three turns, in seconds.
Both versions gave the same results, and every new median lies within the old range.

| 3 billion cells | 0.3.0 | New | The worst single turn, old and new |
|---|--:|--:|--:|
| A census from the GeoTIFF | 0.332 (0.306 to 0.354) | 0.319 (0.310 to 0.365) | 0.389, 0.376 |
| The import | 1.89 (1.70 to 2.13) | 1.85 (1.71 to 2.40) | 2.27, 2.91 |
| A census of the import | 0.055 (0.053 to 0.062) | 0.059 (0.051 to 0.064) | 0.079, 0.066 |
| Districts, from the GeoTIFF | 0.617 (0.596 to 0.721) | 0.613 (0.604 to 0.740) | 0.761, 0.795 |
| The same, from the import | 0.376 (0.364 to 0.432) | 0.372 (0.368 to 0.505) | 0.464, 0.566 |

## A burst

`bench/burst.py --rounds 1` sends 250 tiny jobs at once. The wait is until the last result, in seconds.

| Users | Nodes asked | 0.3.0 | New | The control nodes' core-seconds, old and new |
|--:|--:|--:|--:|--:|
| 1 | 1 | 1.12 (1.11 to 1.24) | 0.98 (0.96 to 1.03) | 8.0, 7.1 |
| 250 | 1 | 0.79 (0.74 to 0.83) | 0.70 (0.69 to 0.73) | 5.4, 5.1 |
| 1 | 3 | 0.64 (0.60 to 0.68) | 0.59 (0.59 to 0.60) | 8.1, 7.7 |
| 250 | 3 | 0.50 (0.49 to 0.51) | 0.44 (0.41 to 0.47) | 5.8, 5.4 |

## The observatory

[The benchmark](../docs/explanation/observatory.md) had 40 maps of 240 M cells (`--side 15500`), on a local cluster with 8 workers and the default settings.
The senders shared its cores. 0.3.0 gets one job for each year, and the new version gets queries.

Each run began with a fresh copy of the prepared cluster, and took all its steps on it, roughly from light to heavy. The steps had
`--settle 0 --warm-up 2 --seconds 10 --patience 10 --check 2`, but the first had `--settle 30`. Windows and polygons had `--seconds 5 --senders 8`.
Each round had new seeds, which both versions shared.

Waits are in seconds, and **only of the questions that were answered**. Processor time is in ms for each question sent, whether refused or not, and includes the nodes' use at rest.
"Control" is the part of it that was not the workers': the control nodes, their sandboxes, etcd and NATS.

### One at a time

`farm` and `whole`, with `--count 15`.

| Question | Version | p50 | Worst | Processor ms | Control |
|---|---|--:|--:|--:|--:|
| A farm in 40 years | 0.3.0 | 0.851 (0.805 to 0.854) | 1.02 (0.961 to 1.24) | 5,706 (5,292 to 5,844) | 5,623 |
|  | new | 0.035 (0.034 to 0.036) | 0.132 (0.126 to 0.143) | 89 (83 to 89) | 58 |
| A whole map | 0.3.0 | 0.059 (0.052 to 0.067) | 0.070 (0.068 to 0.083) | 250 (232 to 271) | 206 |
|  | new | 0.018 (0.016 to 0.020) | 0.024 (0.024 to 0.029) | 91 (86 to 96) | 48 |

From the command line, the farm takes 0.052 s (0.052 to 0.055). For a whole map, the control nodes' time above rest fell from 156 ms (144 to 166) to 25 ms (21 to 28).

### At a rate

The mix has `--no-mesh`, except where it says otherwise. Its waits and unanswered shares are of places up to a town, and its processor time is of all questions.
Wherever a share is unanswered, the p99 of all is `never`.

| Load | A second | Version | Unanswered | p50 | p99 | Processor ms | Control |
|---|--:|---|--:|--:|--:|--:|--:|
| The mix | 5 | 0.3.0 | none | 1.66 (1.42 to 2.01) | 3.95 (3.25 to 6.82) | 3,190 (2,440 to 3,533) | 2,481 |
|  | 5 | new | none | 0.036 (0.031 to 0.037) | 0.182 (0.139 to 0.287) | 583 (515 to 1,673) | 123 |
|  | 50 | new | none | 0.127 (0.044 to 0.149) | 0.573 (0.337 to 0.983) | 577 (287 to 638) | 76 |
|  | 200 | 0.3.0 | 97% (97 to 98) | 2.55 (2.06 to 4.01) | 9.79 (8.24 to 9.98) | 212 (205 to 213) | 166 |
|  | 200 | new | 35% (28 to 56) | 2.25 (1.58 to 3.07) | 8.20 (6.80 to 9.44) | 198 (189 to 202) | 41 |
|  | 1,000 | new | 94% (93 to 94) | 7.57 (6.86 to 8.10) | 9.97 (9.63 to 9.98) | 55 (55 to 56) | 17.5 |
| With `mesh_cbc` | 5 | new | none | 0.024 (0.022 to 0.028) | 0.317 (0.099 to 0.394) | 237 (150 to 279) | 117 |
|  | 200 | new | 32% (25 to 45) | 1.90 (1.72 to 2.33) | 7.77 (7.18 to 8.24) | 207 (200 to 236) | 40 |
| The mix, 2.4 G cells | 200 | new | 90% (82 to 93) | 6.19 (4.42 to 6.44) | 9.87 (9.84 to 9.94) | 273 (272 to 277) | 32 |
| Windows | 150 | 0.3.0 | none | 0.118 (0.116 to 0.135) | 0.169 (0.157 to 0.186) | 77 (77 to 83) | 76 |
|  | 150 | new | none | 0.011 (0.010 to 0.011) | 0.017 (0.016 to 0.017) | 14.5 (13.6 to 14.7) | 11.6 |
|  | 500 | 0.3.0 | none | 0.275 (0.247 to 0.322) | 0.576 (0.522 to 0.629) | 36 (35 to 36) | 35 |
|  | 2,000 | new | none | 0.017 (0.015 to 0.018) | 0.028 (0.025 to 0.028) | 7.6 (6.7 to 7.9) | 4.4 |
|  | 10,000 | new | 62% (57 to 64) | 0.470 (0.411 to 0.486) | 0.588 (0.485 to 0.605) | 2.2 (2.1 to 2.3) | 1.0 |
| Polygons | 20 | 0.3.0 | none | 0.183 (0.177 to 0.243) | 0.298 (0.237 to 0.327) | 273 (261 to 327) | 271 |
|  | 20 | new | none | 0.096 (0.094 to 0.106) | 0.134 (0.133 to 0.161) | 113 (109 to 123) | 111 |
|  | 100 | 0.3.0 | none | 1.13 (0.525 to 1.63) | 1.89 (0.846 to 2.15) | 260 (254 to 270) | 258 |
|  | 1,000 | new | 79% (76 to 80) | 7.20 (6.34 to 7.33) | 7.32 (6.49 to 7.64) | 50 (49 to 51) | 49 |
|  | 4,000 | new | 95% (94 to 95) | 6.87 (6.42 to 7.22) | 7.07 (6.67 to 7.55) | 12.4 (12.1 to 12.5) | 12.2 |

The three runs on 2.4 G cells (`--side 49000 --settle 20 --check 1`) followed each other on one cluster. Their target is a p99 of 0.25 s.

Most of the unanswered were refused with 429. In the mix, the rest outlasted the patience. With `mesh_cbc` at 200 a second, two of the three runs also had failures with status 400, whose text we did not keep.

## What the figures show

- **The mix** has every place up to a town answered at 50 a second, but with a p99 above 0.25 s. Most of its processor time is now the workers'.
- **Windows** are served in full at 2,000 a second, and not at the target of 10,000. We had guessed that 0.3.0 manages about 200, and it answered all of 500.
- **A polygon** that is sent inline still costs the control side about 110 ms, against 12 ms for a window, and the workers 2 ms. We had guessed 27 a second for 0.3.0. It answered all of 100 for five seconds, but late.

## What they do not show

- **Warm caches.** In both versions, at most 16 of the 40 maps were reported as fully indexed, and before some steps none. We did not find out why.
- **The highest rate served.** The steps are far apart, and five seconds can hide a growing queue. The new version's polygons were not timed between 20 and 1,000 a second.
- **A steady p99 at low rates.** With under 100 questions, it is the worst wait.
- **Every answer.** 353 were compared with `verify` or `run`, and all were equal. In two of the six overloaded runs of polygons, none of the sample was answered, so nothing was checked.
