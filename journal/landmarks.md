# Landmarks

`mesh_cbc` for a farm takes 1 to 2 ms of a worker, from a few blocks of its own shard. The first query with a map and a reclass cost one census from folds.
[It no longer does](following-patches.md), and the two sizes of square below have become one.

## The problem

`mesh_cbc` needs the whole size of each patch that meets a region. A job takes a census of the map, keeps its tree in the store, and hands
the sizes down. A query may not write, so one worker did it all in memory. That read every shard, and was refused beyond 2 G cells.

## The options

Only the last was built. The others' figures are estimates.

| Option | Against it |
|---|---|
| Hand sizes down a remembered tree, to the block | A fold does not say where its patches lie. So the way down labels the whole pack: 50 ms for each pack, year and legend. On 40 large maps that never gets warm. |
| Each worker remembers the sizes on its shards' rims, and asks when it lacks them | A miss for each worker, shard, year and legend: thousands, against 80 on each control node. |
| Note the patch at every 32nd cell of each pack's rim | Roads and rivers slip between the points, and are then followed across the map. |
| **Note the runs of large patches on each pack's rim, and grow a rectangle from the region until its patches close or meet one** | A town grows to much of its pack. |

A control node gathers landmarks as it gathers any layers, so they are queued, shared in flight, remembered and called off by the same code.
Each piece then carries those of the packs that it touches, and any worker can take it.

A first reclass gets landmarks for a square of 12 x 12 packs round its region, and one that returns for 48 x 48. That bounds the answers on a planet.
On a map larger than the first square, the second query therefore pays too.

## Large regions

For a state nothing is handed down. Each open patch carries its *share*, the size of what it has in the region, up the tree.
When it closes, share times size is added. A pack inside the region needs only its fold, since the totals already have the sum of squared sizes.
The sums then travel with the census's tasks, which limits this to 500 regions.

Jobs still keep their tree, since they may have millions of regions. But their leaves now use shares too, and label only the tiles that a border cuts.

## Measured

The method and the maps are those of [the pyramid](pyramid.md#measured), with every class. Places lie at random, so on the country half are on no-data.

| ms a job | A farm | A town of 2 M cells | A farm under a new reclass; a plain census (single runs) | Landmarks, kB |
|---|--:|--:|--:|--:|
| Country | 1.1 (1.1) | 13 (15) | 19; 18 | 46 |
| Open | 1.5 (1.5) | 15 (16) | | |
| Urban | 1.7 (2.2) | 27 (32) | 56; 59 | 18 |

That is about 2 kB for each pack of land. They cost no more than the census that the first query needs anyway, so the second query repays them.
