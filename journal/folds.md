# One folded index

A job used to unite every patch of a pack again, although most patches are small and have only a few possible fates.
The fold works those fates out once, which makes a job that merges classes three to four times cheaper.
It replaces both the graph and the chips, in a third of their bytes.

## The problem

Once nobody noticed the wait for one census, the question was how many people and how large a map the same machines can
serve. A habitat job on the continent of 120 G cells took 14 core-seconds, most of them in a union-find over the 132,000
nodes of each pack's graph. And the index took 0.3 bytes a cell, two thirds of it chips, so the planet's did not fit the
workers' disks.

`src/index/fold.h` explains the idea. Of those 132,000 nodes, about 2,000 remain for a job to unite. In a city, one in
seven does.

## The rivals

A prototype could build folds of any size, with or without chips. These are core-seconds for a G cells of the synthetic
continent, in turns on one core. All but "plain" are habitat jobs, and the districts are 6,300 cells across.

| Index | Bytes a cell | Build | Whole map | Plain | Large window | Districts | Grid of 1,000 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Graph and chips | 0.297 | 5.8 | 0.047 | 0.021 | 0.116 | 0.22 | 0.29 |
| Folds of 4096, and chips | 0.296 | 9.3 | 0.014 | 0.020 | 0.088 | 0.22 | 0.31 |
| Folds of 4096 and 512 | 0.218 | 13 | 0.014 | 0.020 | 0.056 | 0.23 | 0.56 |
| Folds of 4096 and 1024 | 0.200 | 11 | 0.014 | 0.020 | 0.052 | 0.29 | 0.63 |
| Folds of 1024 | 0.107 | 5.9 | 0.034 | 0.045 | 0.075 | 0.28 | 0.65 |
| Folds of 512 | 0.126 | 6.4 | 0.062 | 0.074 | 0.104 | 0.23 | 0.62 |
| None | 0 | 0 | 0.46 | 0.68 | | 0.56 | 0.61 |

No single size serves both whole maps and regions: small folds have long rims, and large ones are cut too often. By
core-seconds alone the chips would stay. But on 100 machines of 8 cores, going without them moved the wait for 3,000
districts only from 1.7-1.9 s to 1.9-2.1 s, and that for a 10 km grid from 1.2-1.4 s to 1.5-2.3 s. Their core-seconds
doubled, from about 60 to 130, which is still less than core areas cost. For that we lost 2,000 lines and two thirds of the
index. So there is one fold for each pack, and a pack that a border cuts is labeled from its cells.
