# Core areas, a bit for each cell

Core areas were the most costly kind of job, at five times a plain census from cells.
Wearing away the edge now works on 64 cells at a time, and cores are labeled from those bits.
They take a fifth to a half of the processor time that they did from an import, and 44 to 80% from a GeoTIFF.

Built in "packed, cluster: the store holds only cells, and pools own shards and build their indexes".

## The problem

A core cell lies deeper inside its patch than the edge depth. No index can know that for a reclass that it has not seen, so
these jobs label the cells. They took about 500 core-seconds on the continent, which set the slowest 1% of waits.

## The change

A cell is one step deep if it equals its four neighbours. It is N steps deep if it and its neighbours are all N - 1 steps deep,
and that no longer involves the classes. So only the first step reads cells, and each further one is a few operations on words of bits.

Core-seconds at a depth of 10 with a habitat reclass, by `run` on 32 cores that ran nothing else. These are medians of five turns
([all the figures](two-versions.md#01-against-02-on-one-machine)):

| Map | Imported: 0.1 | Now | GeoTIFF: 0.1 | Now |
|---|--:|--:|--:|--:|
| The synthetic continent, 3 G cells | 30.9 | 6.5 | 26.8 | 11.8 |
| The same job without cores | 0.8 | 0.8 | 4.9 | 4.9 |
| Rhode Island, mirrored to 1 G cells | 16.1 | 6.0 | 11.3 | 7.2 |
| Ecuador, mirrored to 1 G cells | 16.1 | 5.0 | 10.4 | 6.5 |

The depth hardly drives the cost. On four threads of a busy machine, 0.1 took 12 to 15 core-seconds at a depth of 1 and 12 to 19
at 10. Now a depth of 1 costs more than 10 does there, 5.4 against 3.9 to 4.9, because more cores survive.

## Where the time goes now

Labeling the patches takes 27%, finding the cores 21%, zstd 17%, laying out the runs as cells 8%, and the erosion itself 6%.

The patches are labeled only to learn which patch owns each core. The pack's graph could say that, if it could find the node at a
cell. We have not tried it.
