# Core areas, a bit for each cell

Core areas were the most costly kind of job, at five times a plain census from cells.
Wearing away the edge now works on 64 cells at a time, and cores are labeled from those bits.
They take about a third of the processor time that they did.

Built in "packed, cluster: the store holds only cells, and pools own shards and build their indexes".

## The problem

A core cell lies deeper inside its patch than the edge depth. No index can know that for a reclass that it has not seen, so
these jobs label the cells. They took about 500 core-seconds on the continent, which set the slowest 1% of waits.

## The change

A cell is one step deep if it equals its four neighbours. It is N steps deep if it and its neighbours are all N - 1 steps deep,
and that no longer involves the classes. So only the first step reads cells, and each further one is a few operations on words of bits.

The synthetic continent of 3 G cells with a habitat reclass, by `run` on four threads of a shared machine, in core-seconds:

| Job | 0.1 | Now |
|---|--:|--:|
| From cells, without cores | 2.6 to 3.8 | 1.7 to 2.8 |
| Cores at a depth of 10 | 12 to 19 | 3.9 to 4.9 |
| Cores at a depth of 1 | 12 to 15 | 5.4 |

The depth hardly drives the cost. In 0.1 a depth of 1 cost nearly as much as 10, and now it costs more, because more cores survive.

## Where the time goes now

Labeling the patches takes 27%, finding the cores 21%, zstd 17%, laying out the runs as cells 8%, and the erosion itself 6%.

The patches are labeled only to learn which patch owns each core. The pack's graph could say that, if it could find the node at a
cell. We have not tried it.
