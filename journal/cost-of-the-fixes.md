# What the fixes after 0.2.0 cost

`run` and `import --to` take as long as before. On a local cluster, a burst of tiny jobs takes 1.2 to 1.8 times as long, and the control nodes work 1.6 to 1.8 times as much for it.
We did not profile that, but each change now needs [a proof](bugs/store/h1-copy-of-the-store.md). Nothing was tuned.

0.2.0 (be29c50) and 17197c64 took turns on an otherwise idle AMD EPYC VM with 32 cores.

## One machine

`bench/versions.py OLD NEW continent --size 60000x50000 --kinds plain districts --turns 3` ran three times. Each wait is the median of those three medians, with their range, in seconds. Both versions gave the same results.

| 3 billion cells | 0.2.0 | 0.3.0 |
|---|--:|--:|
| A census from the GeoTIFF | 0.303 (0.298 to 0.326) | 0.313 (0.298 to 0.318) |
| The import | 1.89 (1.68 to 1.91) | 1.75 (1.65 to 1.81) |
| A census of the import | 0.051 (0.046 to 0.055) | 0.055 (0.045 to 0.058) |
| 3,000 polygons, from the GeoTIFF | 0.589 (0.529 to 0.596) | 0.582 (0.536 to 0.587) |
| The same, from the import | 0.361 (0.347 to 0.396) | 0.362 (0.362 to 0.381) |

## A burst

`bench/burst.py --rounds 1` ran three times for each version. It sends 250 tiny jobs at once to a cluster whose store is a folder. The wait is until the last result, in seconds.

| Users | Nodes asked | 0.2.0 | 0.3.0 | The control nodes' core-seconds |
|--:|--:|--:|--:|--:|
| 1 | 1 | 0.62 (0.55 to 0.72) | 1.09 (1.04 to 1.12) | 4.5, 7.6 |
| 250 | 1 | 0.56 (0.52 to 0.65) | 0.72 (0.69 to 0.75) | 3.5, 5.5 |
| 1 | 3 | 0.44 (0.40 to 0.44) | 0.61 (0.60 to 0.64) | 4.4, 8.0 |
| 250 | 3 | 0.38 (0.34 to 0.38) | 0.45 (0.45 to 0.51) | 3.6, 5.6 |

A bucket, many machines and a cluster's import were not timed here. The bugs' own pages have what [the proof](bugs/store/h1-copy-of-the-store.md) costs on a bucket, and what the sandbox costs an import.
