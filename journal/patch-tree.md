# The patch tree

## The problem

Four questions need more than one pass up the merge tree gives: what each of thousands of candidates would do, the whole patch at a point, the whole area of a patch that
a border cuts, and a small patch's largest neighbour. With 0.3.0, 1,000 candidates would have taken half an hour, and 10,000 points took a labelled map and 24 s.

## Options

Only the last was built, so the reasons against the others are estimates.

| Option | Against |
|---|---|
| Carry each candidate's own summary up one pass | A summary near the root has about a megabyte, and the last merges of 2,000 would run on one thread. |
| Carry only the patches that a candidate removes and adds | Ranges and the largest patches cannot be subtracted from totals. |
| Ask the remembered summaries for each candidate | They may be missing, a GeoTIFF has none, and each worker would need the whole map's. |
| Hand facts down, as the labelled map does | A task learns only of its own leaf, but a candidate or a neighbour may lie in the next. |
| **Store the tree, and let any task walk it** | Each merge is a write, and a pack with questions in it is labeled again. |

A node names its children by their checksum, so attempts with different plans cannot mix. Small children lie inline. Below a leaf, the tree is rebuilt from the map down to tiles of
256 cells, but only towards the places that will be asked about. The rest comes from the usual summarizer, and so from folds and remembered summaries where there are any.

`--largest` needs no tree. Each task keeps its best rows, and they climb with its answer. For `whole_area`, a leaf also sends up the whole areas of the pieces that it leaves open. Without
that, the root would have labeled every pack along its seams.

## What failed

Looking up a neighbour happens inside a read, and looking up a whole area inside the labeler's own callback. Both keep their buffers for each thread, so the lookup overwrote its caller's.
The property tests found the first at once. The second showed only in a tile of over 65,536 patches, which a test now has. The tree therefore works on a thread of its own, while its caller waits.

## Less of the tree

Three changes followed, each for another question. `bench/edits.py --workers 4` took turns with 4d01c3b1, three times, on 32 quiet cores and 2.5 G cells.
The figures are the ranges of all runs. The machine's host was busy during the third.

| Change | Question | Target, s | Before, s | After | Core-seconds |
|---|---|--:|--:|--:|--:|
| Below a pack, no tree is built for a cell. Its piece is followed from tile to tile, to the pack's rim (`patch_finder.h`). | 10,000 points, `run` | 0.3, **missed** | 1.66 to 1.77 | 1.33 to 1.42 | 32, then 13 |
| | On a cluster | **missed** | 0.97 to 1.13 | 0.65 to 0.79 | 14, then 4.4 |
| The same, and small patches find their neighbours in one sweep over the runs | `--mmu-fill neighbour` | 3, **missed** | 10.9 to 11.9 | 3.4 to 3.9 | 230, then 54 |
| A candidate's merges above its pack hold only the patches on that pack's rim. All others are counted once for the pack. | 2,000 candidates, `run` | 2 | 1.11 to 1.42 | 1.19 to 1.27 | 23, then 23 |
| | On a cluster | 2 | 1.17 to 2.01 | 0.90 to 1.08 | 15, then 13 |
| | Scattered over 24 G cells | 5 | 2.2 to 2.8 | 2.0 to 3.0 | 55, then 49 |
| None | Mesh size with roads, on a cluster | 2 | 1.34 to 2.29 | 1.34 to 1.70 | 20 |
| None | 200 parcels, `run` | 0.1, **missed** | 0.30 to 0.34 | 0.32 to 0.39 | 4.3 to 5.5 |
| | On a cluster | **missed** | 0.25 to 0.48 | 0.25 to 0.40 | 2.9 |

- **The cluster's earlier misses were the benchmark's.** Its four workers had one core each. They now divide the machine's cores.
- **We had expected candidates to become ten times cheaper.** But the merges were not the most of it. Each pack with a candidate is labeled, and each thread or task decodes the top of the tree for itself.
- That also held back the points in `run`, where the kernel's page faults took about a third. Loading GDAL and reading the points take about 0.25 s by themselves.
- The parcels are labeling: they touch most packs, and a fold cannot say where its patches lie. Loading GDAL alone takes their 0.1 s.

Only new nodes of the tree are still made on a thread of their own. The tiles are labeled with buffers that belong to the finder.

After that table, all threads came to share one tree for points and neighbours. These ran in turns, with 32 threads on five busy cores, so there are no waits:

| | Core-seconds | Peak, GB |
|---|--:|--:|
| The points, with a tree for each thread | 6.6, 6.9, 6.8 | 2.7 |
| With one tree | 5.2, 4.9, 5.1 | 1.3 |
| Neighbours, in single runs | 38, then 33 | 6.2, then 3.2 |

Keeping 8 MB of tiles in place of 32 saved another 0.5 GB. But neighbours then took a quarter longer, so we left it.
