# Change between two dates

A change is a census of each map and then one pass over both, so it has every metric and each map keeps its index.
A patch's fate needs only the least and the greatest name among its links, so no list of pairs is ever made.
The cluster had pinned a job's second map from the start, but had never looked for it in a cache.

## Three passes, or one

The metrics need a census of each map, and the matrix needs both maps' cells side by side.

| Design | For | Against |
|---|---|---|
| One pass with two summaries | It decodes each cell once. | Medians and nearest neighbours take several passes, which would be written again for two maps. On a cluster, the second map's indexes lie in other pools, so it would be labeled from its cells. |
| A census of each map, and then the matrix | The censuses are the ordinary ones. | It decodes a file twice, and waits for three passes. |

We chose the second, and did not build the first, because the measured cost of the last pass leaves it little to gain.
These are core-seconds for two maps of 256 million cells of `typical` land, three runs each, on a busy machine:

| Source | One census | The whole change | With fates |
|---|--:|--:|--:|
| GeoTIFFs | 0.86 to 0.89 | 2.15 to 2.27 | 6.3 to 6.6 |
| Imported | 0.07 to 0.08 | 0.69 to 0.71 | 5.5 to 5.9 |

So from files, one pass could save a fifth at most. The three passes also check each other: the matrix's rows and
columns must add up to the cells that each census found of each class, or the job fails.

The last pass needs both censuses, which are tens of kilobytes each. What a pass carries goes with every task, so they wait in the store instead.

The matrix compares 64 cells of both maps with their neighbours at once, and makes one addition for each stretch in which neither changes.
That is a fifth of the job's time on imported maps, and decoding is most of the rest. landschaft 1.52's `crosstab` gives the same
matrix on Plum Island. With reading, it took 9.4 to 10.6 core-seconds and 970 MB for the two GeoTIFFs, in turns with our 1.7 to 1.9 and 86 MB.

## Fates without pairs

The first plan was to count the cells that each pair of patches shares, and to send a pair up the tree until one of its patches closes.
But lay horizontal stripes over vertical ones. Every stripe is open, and each touches every stripe of its class at the other date, so the
pairs number half of the cells. Memory would follow the area.

A fate depends only on whether a patch has no link, one, or several. Once every piece knows its patch's final name, the least
and the greatest linked name tell that, and they merge like any sum. The price is that we cannot say into how many parts a patch split.

The names come down the tree as for [a labelled map](labelled-map.md), together with each patch's number of cells. The pieces then climb
by name, and a patch is finished where its pieces add up to that number. That needs no rims, and no case for the antimeridian.

| Crossed stripes, on two threads | 4,096² | 8,192² | 16,384² |
|---|--:|--:|--:|
| Pairs, in millions | 8 | 34 | 134 |
| Peak memory | 95 MB | 121 MB | 173 MB |

On four threads, fates from GeoTIFFs took 290 MB for 256 million cells of land, and 320 MB for a continent of 3.1 billion.
From imported maps they took 360 MB, and 410 MB for 2.3 billion.

We also thought of finding fates in the census's own pass, with no names. A closed patch that links two open ones must then wait until
those are known to be one patch or two, and a map can be full of such patches.

## What we got wrong

**A file in strips beside a file in tiles.** Tiles were cut to suit the first map. A second map in strips was then decoded again for
each tile along a strip: 5.9 core-seconds in place of 2.2, and worse the wider the map. `gdalwarp` writes strips, and our own
refusal of different grids recommends it. Tiles now hold a chunk of each map, which takes 2.0 to 2.2 core-seconds, and 220 MB in place of 110.

**The second map on a cluster.** Admission, the collector and the removal of dead maps from caches all went through every map of a job.
But [referrals](wanted-files.md) and the loader looked only at the first. Shards follow a map's own costs, so the pools that own a part
of the first map do not own the same part of the second. Its cells were fetched by whichever member of a pool pulled the task, job after job.
Each pass now says which maps it reads, and a task goes to the member that has them. These are the megabytes that eight jobs in a row fetched
from S3, with 12 workers in 4 pools and a second map of 56 MB. Each row is one run.

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Looking only at the first map | 41 | 22 | 19 | 8 | 6 | 5 | 7 | 5 |
| Looking at the pass's maps | 15 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |

The first job on a pair of maps still fetches from the store. Giving all maps on one grid the same shards would avoid that, but would unbalance every census for the sake of a rare job.
