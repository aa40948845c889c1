# Totals for each class that a job leaves alone

A fold holds the totals of all the patches that each class encloses, under either connectivity. A job takes those for every class that it neither merges nor renames.
A plain census in degrees costs under a quarter of what it did, and one under a new legend half. The fold grows by 1 to 2%.

## The problem

The country under a new legend took 1.4 core-seconds a year, and [the observatory](../docs/explanation/observatory.md) asks for four such years a second.
In a profile, over half of that measured closed patches, or added up their digest. But such a legend merges only about half of the classes.
A patch depends only on its own group of classes, so the other half gave the same totals in every job.

## The options

| Option | Against |
|---|---|
| A worker remembers each group's totals for each pack | Not built. About 170 MB on each worker, which must be filled first, and nothing for `run`. It would serve popular merged groups too. |
| Measure only the metrics that were asked for | Not built. Remembered totals would then depend on the metrics. |
| **Keep them in the fold** | A class that is only renamed gains nothing, since the digest depends on its code. |

They are made by a census of the fold's own records, so no logic is written twice. Their condition can never hold, so 0.3.0 passes over them,
and a fold without them is still right. The index therefore keeps its name, and nobody has to build it again. An old one just gains nothing.

## Measured

One program read folds with and without the totals, in turns: `reuse FOLDER whole LEGEND 40 '{"no_reuse": true}'`. These are ms of one core, on a busy machine.

| Map | Legend | Without | With | Index, kB | Import, user seconds |
|---|---|--:|--:|--:|--:|
| The country, 576 M cells, a new seed | none | 40, 41, 33 | 9.3, 8.6, 7.0 | 60,032, then 60,588 | 4.36, then 4.36 |
| | new | 38, 31, 31 | 18, 16, 17 | | |
| | a habitat | 24, 20, 27 | 26, 23, 24 | | |
| NLCD of Rhode Island | none | 8.3, 7.3, 8.4 | 2.7, 2.0, 2.9 | 15,140, then 15,192 | 0.90, then 0.95 |
| | new | 8.7, 7.7, 7.7 | 4.1, 3.7, 4.9 | | |
| WorldCover of Ecuador | none | 2.5, 2.8, 2.6 | 1.8, 1.7, 1.5 | 2,160, then 2,204 | 0.29, then 0.27 |
| | new | 2.6, 2.1, 2.5 | 1.9, 1.8, 1.9 | | |

On a cluster, [as for `mesh_cbc`](following-patches.md#on-a-cluster), one year of 24 G cells took these core-ms:

| | 4d01c3b1 | 269aae37 | Cores at 200 questions a second |
|---|--:|--:|--:|
| The country, a new legend | 2,391, 2,521, 2,461 | 1,272, 1,130, 1,203 | 10, then 5 |
| The country, a legend that workers remember in part | 932, 926, 990 | 565, 373, 604 | |
| A state, a new legend | 592, 304, 327 | 578, 283, 294 | 5 to 9, as before |
| A state that workers remember | 15, 14, 16 | 17, 14, 14 | |
| The country after one edit; its wait was under 0.16 s in every run | 318, 294, 330 | 296, 381, 327 | |

**A state gains next to nothing.** Its border cuts about as many packs as it holds, and those take nine tenths of its time. We think that the later runs had chips.
