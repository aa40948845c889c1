# Following a place's patches

`mesh_cbc` under a legend that is new costs a farm about 10 to 100 ms of the workers for each year, and a town 150, on maps of 24 G cells. Both took 2,400.
No small query waits for [landmarks](landmarks.md) any more, unless it cannot be cut by place.

## The problem

In [the observatory's mix](../docs/explanation/observatory.md), one question a second asks for `mesh_cbc` under its own legend, on 20 maps. Each took a census of the whole map,
in the queue of large queries. That is about 40 of the 64 cores. [Over half of the questions with `mesh_cbc` went unanswered](observatory-tuned.md#two-causes-at-24-g-cells).

## The least that must be known

Far from the place, only the patches on a pack's rim matter, and only those of the classes that are still open. A fold has those in its hubs, links and terms.
We measured that part on the 786 packs of land of the synthetic country, on one core of a busy machine:

| For one pack | kB read | µs |
|---|--:|--:|
| A census | | 1,800 |
| The rim of every class | 140 to 260 | 260 to 420 |
| The rim of one group of two classes, with all hubs still read | 150 to 180 | 100 to 160 |

Then we looked how far patches reach. We had expected one forest across the country. But roads and rivers cut the land, and only their own networks are that wide:

| Share of the land in patches that meet | 2 packs or more | 4 | 10 | 30 | Patches that meet 100 |
|---|--:|--:|--:|--:|--:|
| No reclass | 39% | 23% | 8% | under 1% | 2 |
| The official reclass | 53% | 37% | 17% | under 1% | 2 |
| Forest and grass as one, alone | 61% | 60% | 52% | 2% | 0 |

A real rainforest will reach further. It then costs the second row of the next table.

## The options

These are ms of one core for one map, in one process (`bench/reuse.cpp`). Places on no-data are left out.

| Option | A farm | A town | Verdict |
|---|--:|--:|---|
| A census for each new legend, as before | 1,400 | 1,400 | |
| Landmarks from the rims alone | 210 | 230 | Kept, for a legend that comes again |
| Landmarks for each group of classes, shared by legends | about 100 for each new group | the same | Not built. Ten classes have 330 pairs and triples under the two connectivities, at about 0.5 MB for each map. That is 6 GB on each control node. |
| A fold of the folds' rims, for the whole map | about 1 | about 20 | Not built, so these are estimates. It needs about 12 MB for each map on every worker, and workers have no way to pass an index on. |
| **Wider and wider rectangles, on the rims of the open classes** | **13** | **45** | Kept. The worst of 60 places took 160. |

The first pass weighs the place's own packs. It labels cells only until each patch has closed or met the pack's rim, and takes the rest from the fold.
What is still open becomes *anchors*, which travel with the next pass. That is three times as wide, and needs no polygons.
States go the same way. They used to take a census of the whole map too.

Landmarks are found in the background when a control node misses them for the second time. With them a farm takes 3 ms and one task, and a town 19 ms.
They take 2.5 MB for each map and legend.

## On a cluster

`bench/large_places.py --seed 77` took turns with 4d01c3b1, three times, on 32 quiet cores with 8 workers. Each figure is the mean of ten questions about one year.
This is 269aae37, so the census of a region also has [prepared totals](prepared-totals.md).

| | Core-ms before | After | Tasks | Median wait before, ms | After |
|---|--:|--:|--:|--:|--:|
| A farm, a new legend | 2,453, 2,439, 2,369 | 11, 8, 9 | 166, then 7 | 241, 163, 140 | 30, 12, 16 |
| A town, a new legend | 2,416, 2,395, 2,491 | 171, 133, 148 | 166, then 48 | 195, 165, 196 | 70, 49, 57 |
| A state, with its own census | 1,773, 1,291, 1,394 | 1,493, 1,033, 1,115 | 252, then 95 | 332, 162, 174 | 313, 171, 187 |

Those ten farms were lucky. Two other samples, of 60 and of 6 on a busy machine, had means of 40 and 110 ms: a farm that touches a main road costs as much as a town.

## What failed

- **A question whose years had landmarks only in part got an error.** The pieces without them were sent an empty list of landmarks, which their workers could not read.
  Our tests had one map at a time. A run on many machines found it, in a quarter of the questions with `mesh_cbc`.
- **Wide passes ran as urgent work.** Where folds are missing they label cells, so one town could hold up all small questions. A pass over more than 40 packs is now ordinary work.
- **Labeling a state's cut packs without measuring or remembering anything** ([the patch](rivals/weighing-without-totals.patch), against 3f3d9703) gained nothing.
  In turns, a state took 1,122, 1,154 and 1,203 core-ms, against 1,166, 1,141 and 1,178. The time is in the scan.

## Left

- A town nearly always touches a road or a river, and most of its cost is that one pass. The plain landmarks could answer it whenever the legend leaves that class alone.
- A state's cost is mostly the packs that its border cuts. They are labeled whole, and their inside again for the census.
- A query that cannot be cut by place still waits for landmarks: one with over 500 regions, medians, isolation or a table of patches.
