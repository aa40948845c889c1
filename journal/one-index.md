# One index for whole maps, windows and regions

We hoped to delete chips, a second engine of 1,900 lines, and use the pack's graph format at a smaller block size instead.
We built that, and it was two to three times slower on small regions, which are the slowest kind of job.
So chips stay, in one cache file with the graph, and now serve windows too.

## The rivals

| Rival | Where |
|---|---|
| Graphs of blocks of 256 x 256 cells, beside the pack's | "packed, cluster: the store holds only cells, and pools own shards and build their indexes" |
| Chips of 64 x 64 cells, beside the pack's graph | The next commit, "index: chips beat graphs of blocks, so a pack's index is its graph and its chips" |
| Plain runs, with no index | Any later commit, with the map's `index` folder removed and read-only |

The synthetic continent of 3 G cells with a habitat reclass, by `run` on four threads, in core-seconds. The machine was
shared, and one job's time varied by up to a factor of two, so each figure is from a quiet moment or is a range.

| Job | Blocks | Chips | Plain runs |
|---|--:|--:|--:|
| Whole map | 0.20 | 0.20 | 1.7 to 2.8 |
| A large window | 0.17 | 0.20 | |
| 6 regions | 0.65 | 0.54 | |
| 75 regions | 1.16 | 1.0 | |
| 3,000 districts | 2.8 | 1.3 to 1.9 | |
| A grid of 1,000 cells | 3.0 | 1.1 | 3 to 4 |
| The index, MB | 542 | 852 | 0 |
| An import with its index | 26 | 31 | |

Blocks are smaller, quicker to build and less code. But the number that matters is the wait of the slowest jobs, and on those
blocks were hardly better than no index at all.

## The wrong guess

We estimated that only 15 to 30% of blocks touch a district's border, and so expected a tie. The estimate left out three costs:

- Each block makes a summary, which is merged like any other. Chips are stitched in place, with no summary.
- A block that a border cuts is labeled once for each region that it touches, and its rows are too short for the vector scanner
  to pay for its setup.
- Such a block is also decompressed each time.

Even a grid of 1,024 cells, which cuts no block, cost 1.4 core-seconds: more than chips take for a grid that cuts them.
We did not build blocks of 512 or 1,024. They would lower the first cost and raise the other two, which are the larger.

## Windows

Release 0.1 labeled the cells of every pack that a window cuts. A window is just a region whose rows are all alike, so it now uses
the chips. That took a large window from about 0.5 core-seconds to 0.2.

## Land close to noise

In 0.1 a pack got no graph if it had over a run for every four cells, which real cities do. With the index out of the store its size
matters less, so we raised the limit. Mirrored to 67 M cells, on one thread, in core-seconds from the index and from the cells:

| | Runs a cell | Plain | Forest classes merged | Forest against the rest | The same, by a grid |
|---|--:|--:|--:|--:|--:|
| Rhode Island's most broken 256 x 256 cells | 0.34 | 0.05, 0.35 | 0.08, 0.32 | 0.22, 0.15 | 0.25, 0.20 |
| Augusta | 0.30 | 0.07, 0.51 | 0.21, 0.21 | 0.18, 0.24 | 0.26, 0.17 |

So on such land the index is seven times as fast for a plain census, and no better or somewhat worse once most classes merge.

Our first new limit, a run for every two cells, was too high. It let in the `percolation` preset, at 0.48, whose import then took 15 times as
long and whose habitat jobs took nine times as long. The limit is now three runs for every eight cells.
