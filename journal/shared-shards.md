# Maps of one size share their shards

Shards were cut by each map's own costs, and dealt out from a pool that its folder decided. So a farm's 40 years lay in every pool, and the one worker that answered had to fetch most of them.
Now shards have equal areas, and follow from the map's size alone. The price is that pools are less even.

| Option | Why, or why not |
|---|---|
| Cut by cost, and begin at the same pool | Years differ a little, and one cut that flips renumbers every shard below it. Not built. |
| Cut by the costs of the grid's first map | Every task then depends on another map, which may be a stranger's, damaged or deleted. Not built. |
| Store each grid's cuts | Years are imported side by side, and not every store can put if absent. Not built. |
| Many more shards | Each costs every whole-map job a task. |
| **Cut by area, and give a costly shard more leaves** | Built. A control node finds a place's home without a manifest, and an import knows it beforehand. |

## How even

A round island that covers half of 24 G cells has 64 shards. This is the fullest pool's cost over the mean, by the plan's estimates:

| Pools | 2 | 4 | 8 | 16 | 32 | 64 |
|---|--:|--:|--:|--:|--:|--:|
| By cost | 1.00 | 1.05 | 1.07 | 1.11 | 1.18 | 1.29 |
| By area, dealt in turn | 1.21 | 1.39 | 1.60 | 1.82 | 2.50 | 2.68 |
| The odd row of packs to each side in turn | 1.09 | 1.34 | 1.58 | 1.78 | 2.29 | 2.77 |
| **Equal numbers on each side, dealt by a Gray-like code** | 1.07 | 1.13 | 1.23 | 1.49 | 2.39 | 2.68 |

Our first guess blamed only the rounding. But plain turns also give a pool the same corner of every part of the map. We then tried 32 codes of shifts and exclusive ors in a model, on 200 random
lands. At 8 pools, the one that we chose gave 1.25 on average and 1.55 at worst, against 1.37 and 1.99.

A worker of eight cores sits in four pools, which evens that out further. From 16 pools on it is too much, so there a map is cut by cost as before, unless three of the newest maps have its size.
Such a map's shards move when the cluster passes that size, or when the third is imported. None of this was timed on many machines.
