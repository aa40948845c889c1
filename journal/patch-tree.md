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
