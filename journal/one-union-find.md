# One union-find, two seam walks

The tree had three union-finds and four loops that walk two rows of runs, each tuned alone.
Now there is one union-find and one common walk, and the code is no slower overall.
Chips keep their own walk for sewing seams, because the common one took half as long again.

## The problem

Cells, graphs and chips each had their own `find` and `unite`. Merges, a graph's links, a chip's touches and the seams
between chips each had their own walk, with its own rule for corners. A fix to one would not reach the others. Nobody had
measured the copies against a common version.

## The race

We moved every copy onto `grid/disjoint_sets.h` and `grid/seam_walk.h`, and profiled both programs five times, in
turns. The machine was busy, so each figure is the function's samples divided by those of unchanged functions in the
same run. The map was `continent`.

| Step | Job, and the step's share of it | Own | Common | Kept |
|---|---|--:|--:|---|
| Uniting a graph's nodes | A reclass from an index, 53% | 8.3 (7.7-10.5) | 8.6 (8.3-9.6) | common |
| Uniting chips' pieces | 3,000 districts, 4% | 0.18 (0.17-0.21) | 0.13 (0.13-0.15) | common |
| Finding a graph's links | Import with index, 16% | 1.93 (1.73-1.99) | 2.17 (2.10-2.27) | common |
| Finding a chip's touches | Import with index, 13% | 1.51 (1.39-1.57) | 1.06 (1.05-1.08) | common |
| Sewing chips' seams | 3,000 districts, 4% | 0.20 (0.19-0.21) | 0.31 (0.30-0.32) | **own** |

The graph's way of uniting, which looks two steps up without a branch, became part of `DisjointSets`. Links lose 2% of an
import to the common walk, and touches gain 4%, so both use it. A chip's rim is a word of bits, which had to be turned into a
list first. That made sewing both slower and longer, in the path of every job with regions. The loser is in "chips: sew
seams and find touches with the common seam walk".

## A wrong guess

We expected every walk on bits to beat the common one. The one for touches took 40% longer.

## Not raced

The two scanners still join the runs of neighbouring rows in their own ways ([the kernel](kernel.md), [chips](chips.md)).
