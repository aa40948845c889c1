# Nearest neighbours at any distance

ENN has no search radius, so no margin round a tile is ever wide enough.
But across a seam, only each class's outermost cell in each row or column can be half of a nearest pair.
Those cells climb the merge tree with the summary, so the census itself finds every neighbour, with no further pass.

## The problem

A patch's nearest neighbour may lie across an ocean, and a cell that is near may turn out to be the same patch. PROX needs each
neighbour's whole area, and GYRATE its own patch's centre. None of that is known while a tile is first labeled.

## Two passes

The first pass only scouts: it finds the name, area, box and centre of each patch that crosses a seam. Those facts go down the tree as
the labels of a labelled map do, and both now share that code (`merge/hand_down.h`, `census/descent.h`, `analyses/kept_tree.h`). The second
pass is an ordinary census in which every piece has its final name from the start.

One pass could find the distances, by carrying pairs of open pieces until they either join or close. But a small patch could then not be
reported until its neighbour had a name and an area, and an ocean gets those only at the root.

## Options for the halo

| Design | Passes | What it needs besides |
|---|--:|---|
| Each leaf stores its outer strips for its neighbours. A pyramid of blocks answers the patches that find nothing within 64 cells | 4 or more | A way to find the neighbouring leaves, a queue of open queries for each leaf, and both again for regions |
| The halo is handed down with the facts | 2 | The first pass must carry and store every band, and pruning it round corners is hard |
| **The halo climbs with the summary, and is compared at each seam** | 2 | A patch may wait beyond its last merge |

We compared these on paper, and built the third. It is a pure function of a rectangle like everything else in the tree, so retries, regions,
tiles of one cell and the antimeridian needed nothing new.

Take a cell p, a cell q beyond the seam, and a cell r of their class that lies between p and the seam in p's row. Then r is nearer to both
than they are to each other. If r is in p's patch, (r, q) is a better pair. If not, (p, r) is better for p, and for q either (r, q) is or
p was never a candidate. So p can be forgotten. A halo is one run for each class and each cell of the rim, at most.

A patch is finished when its box, grown by the radius and by its best distance so far, lies within the rectangle. A link between two patches is
final as soon as either is finished in that sense, so an ocean never lists its islands.

The price is in the upper merges, where the halo is several times the size of the summary and one thread compares the whole seam.

## Within a tile

A k-d tree of runs finds the nearest run of another patch, and skips any node that holds only the searcher's own. But most runs belong to large
patches, whose neighbour is two cells away. So a sweep of the next few rows goes first, and only the patches that it leaves unsettled use the tree.
These are core-seconds for `enn` on a busy machine, one run each.

| Rows swept | 0 | 2 | 3 | **4** | 6 |
|---|--:|--:|--:|--:|--:|
| Ecuador, mirrored to 256 M cells | 12.7 | 9.0 | 7.5 | 7.3 | 7.2 |
| Rhode Island | 1.43 | 0.93 | 0.89 | 0.77 | 0.92 |

[A later round](racing-landschaft.md) replaced both the tree and the sweep with quicker ones.

## On the ellipsoid

The argument needs a distance that grows whenever the rectangle between two cells does. A chord does not quite: a step towards the pole shortens
it, once the cells are over about 8 km apart on nearly the same parallel of a 10 m map. Keeping the cells that this could favour would need a
curved region of influence for each.

0.2.0 therefore ranked pairs by the longer of that rectangle's diagonal and its sides. Near a pole that chose neighbours twice too far away
([K11](bugs/metrics/k11-nearest-on-the-ellipsoid.md)). The search now ranks by the geodesic. It keeps each hidden cell until the rectangle holds all that
the cell could be nearest to, which follows from its gaps to the cells that hide it (`measuring/hidden_runs.h`). [A later rule](halo-on-the-globe.md) keeps far fewer.

## What failed

We first let distances cross the antimeridian only if the landscape did. The test with random regions then disagreed with its twin, as the two
drew different boxes round the same region. Both were wrong for a region of islands on either side of 180°. Now any landscape that spans over
half of a world map is compared across that line.

## The upper merges

On 800 cores, ENN waited 6.5 s for 1.8 s of work. We profiled the root of such a job on 3 G cells. Over half of its time outside the kernel went on decoding, copying,
overlaying and searching the outermost runs. There was one for each class and row, though most lay deep inside.

The argument above holds for any cell r that is nearer to both p and q than they are to each other. Let q be the cell that faces p beyond the seam. If there is such an r
to each side of p along the seam, then one of the two serves for every other q, and p can be forgotten. Two sweeps with a stack find them
("measuring: drop the outermost cells that others hide from both sides"). It needs true Euclidean distances, so maps in degrees keep their whole halo.

Each lead also stored its parts' rims one after another, before any part could start. It now stores eight at a time in S3.

| ENN | Before | After |
|---|--:|--:|
| 3 G cells: samples of the root's profile, in the halo's code | about 1,450 | about 830 |
| 30 G cells: the largest answer | 3.7 MB | 1.4 MB |
| Its waits on six machines of 8 cores, in turns, s | 50.7, 26.1, 19.4 | 27.7, 18.7, 20.2 |

**The waits show no gain that we would trust.** The work alone takes 14 s there, and three newly imported maps shared those machines. We did not time it on 800 cores.
The root still scouts, hands down and merges on one thread, and a scouting pass merges only once all its parts have answered. Those are the next things to try.

### Tiles of one cell

The fault trials slow their targets with such tiles, and with every measure one cost 90 core-seconds. Two fifths of that was allocation: each merge made two columns of
states for each measure, of three blocks each. Unfinished states now stay in place, and a short column is one block. The way down also scouted each cell again at every level, in the job's tiles.
It needs only the parts' summaries, so it now uses the usual tiles. Together these took half a million cells on a cluster from 15.3 to 6.6 core-seconds, as medians of three turns. Jobs with the usual tiles did not change.
