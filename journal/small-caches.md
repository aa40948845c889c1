# Caches that hold little more than one copy

Forty maps of 24 G cells take 113 GB with their folds, and eight workers had 176 GB. That should have been enough. But at rest, ten maps stayed partly indexed while 18 had 1.4 copies.
Under the mix, each worker fetched 70 to 140 MB a second, and spent a third of its cores on rebuilding folds. There were two causes: uneven first copies, and files that evicted each other in turn.

## Dealing out the first copies

A hash of the names chose the keeper of each of 64 shards, of which half are sea. This is the fullest of eight workers over the mean, in a model with 100 lands of each kind:

| The keeper of a first copy | Random lands | A round country | Its worst case |
|---|--:|--:|--:|
| By a hash | 1.68 | 1.66 | 2.51 |
| Equally many shards for each member, at random | 1.45 | 1.48 | 1.96 |
| **By the code that deals shards to pools** | 1.26 | 1.21 | 1.34 |

At 1.66, the fullest worker needs 23 GB of its 22. We tried all 651 codes of two parities, and the one that pools already use was as good as any. It needs consecutive numbers in the workers' names;
others get about what the hash gave. The hash still orders the remaining members, so a lost worker's shards spread out, and nobody else's move.

**That was not enough, since the model had no cities.** On real machines, 21 of 40 maps still stayed 80% indexed. A belt of cities has folds of 25 MB a pack, beside the usual 3,
so one shard weighed 12 GB of 133. We had thought a split by bytes too hard, because all years, the import and the control nodes must agree on it. But they need not:

- The workers weigh a series by its oldest map's manifest, and all run the same greedy moves from the dealing above (`cluster/keepers.h`). For that they are told the members of all pools, up to 64 workers.
- They report the shards that they keep, so a control node needs no weights.
- An import's leaf goes where the earlier years of its shard are.

With that country's true sizes, the fullest worker has at most 1.11 times the mean. If half of the workers die, 0 to 10% of the survivors' first copies move.
Spreading each shard's folds over the pool by year would need no weights at all. But a state needs the cells beside the folds, and that second copy of the cells would not fit.

Three years of 24 G cells, on eight workers with as much room as 20 GB would be for forty, were then wholly indexed. The workers built 7.6 GB of folds and evicted 0.01.
That run still guessed a fold's size 5.5 times too low, and one worker had 1.26 times its share of the folds. We had taken the manifest's estimate of patches for their number.

Pools also used to halve when half of the workers died. Each survivor then met two new rivals, and lost a third of its first copies to them. Pools now halve only below two members.
If the dead happen to leave a pool with one member, a seat still moves.

## What a full cache keeps

| Rule | What went wrong without it |
|---|---|
| Only the first copies of maps in use may evict a file that was read in the last five minutes | Regions' folds and foreign packs shared a quarter of the cache, oldest out first, and each left before its next use. |
| A map that nobody has used comes after those in use | Each new map went first, and evicted folds that queries were reading. |
| Ask for room before building or fetching | A full cache built a fold on each core at every survey, and threw them away. |
| Spare files are not fetched while earlier folds are unbuilt | Fetching is quicker, so it filled the room that the folds then took back. On empty caches, 491 of 1,219 MB of cells went that way. |
| Further copies wait while imports go on | The first years got four copies, which the later years evicted. |
| A series gets two copies, until a large job uses it | A query goes where the copies are, so the third and fourth served nobody. |
| In a series, the folds of cities come after the others | They save about 3 ms for each MB, and others 8, by a rough estimate. With half of the workers, only some folds fit. |
| Chips come last, and only after a job | They make a town 1.45 times as fast and a farm no faster, for twice the bytes of all else. |
| A series gets the whole packs round its shards, before any second copy | At 24 G cells, 2.6% of the places up to a town reach beyond their shard's margin, and 0.9% do so for the first time in a minute. That is the p99. A second copy helps only in a fault, where the target is eight times as lax. |

The last rule rests on that count of the mix, and not on a timing. In a small rehearsal, those packs are twice a shard's bytes, and hardly any fit.

A worker used to report only whether it had *all* its shards of a map, with their folds. One missing fold, or one new partner, then made it nobody's home, and farms went to a keeper that had nothing.
It now reports two bits for each shard, whoever owns it. A farm needs only the cells, and goes to a former owner until the new one has them.

Imports and builds leave queries twice the cores that those have lately used, and keep at least a quarter. We did not lower their priority instead: a starved thread looks hung, and holds locks in malloc.

## Measured

`bench/small_caches.py` has caches of the same proportion, eight workers and a bucket of 60 ms. Each step sent 20 questions a second for 30 s, with the same seeds, and every checked answer was right.
Each ran once, on four cores of a machine with a load of 100 to 200. **Trust the bytes, and not the waits.** The rules were not measured one by one.

MB are what the workers fetched, and the indexes of all kinds that they built. The p99 is in seconds, for places up to a town. "Before" is 4d01c3b1.

| 8 maps of 1.07 G cells | Fetched: before | After | Built: before | After | p99: before | After |
|---|--:|--:|--:|--:|--:|--:|
| The first 30 s | 868 | 293 | 620 | 164 | 1.45 | 0.62 |
| The next | 682 | 227 | 174 | 1 | 0.94 | 0.48 |
| Eight more maps are imported | 1,275 | 167 | 458 | 27 | 5.49 | 0.39 |
| Half of the workers die | 782 | 291 | 242 | 227 | 0.72 | 0.39 |
| All return with empty caches | 1,535 | 1,091 | 931 | 1,052 | 1.09 | 0.54 |

That build lacked the fourth rule and the last four. The next had all but the fourth and the one on cities. Neither moved shards by their bytes:

| 4 maps of 2.4 G cells | Fetched: before | After | Built: before | After | p99: before | After |
|---|--:|--:|--:|--:|--:|--:|
| The first 30 s | 229 | 142 | 222 | 5 | 0.30 | 0.49 |
| The next | 106 | 106 | 67 | 0 | 0.22 | 0.35 |
| Half of the workers die | 655 | 478 | 358 | 269 | 0.51 | 0.64 |
| All return with empty caches | 1,129 | 1,640 | 1,205 | 1,012 | 0.51 | 0.49 |
| Two workers become eight | 792 | 944 | 1,262 | 964 | 0.37 | 0.23 |
| Four more maps are imported | 951 | 304 | 398 | 84 | 0.62 | 0.39 |

So few shards cannot be dealt out evenly, and in both versions one map was never wholly indexed. With the moves by bytes and the fourth rule, all four were.
The six steps then fetched 96, 90, 520, 953, 738 and 230 MB. Tests ran on the same cores, so those waits say nothing.

## What is left

- Shares follow the workers' cores, and not their disks. A fold that its keeper has no room for is built elsewhere only as an ordinary second copy.
- With half of the workers, the first copies alone exceed the caches. The folds of the least used maps are then left out, and nothing is left for busy foreign packs.
- The survivors of such a loss also evict folds of their own, to build those of maps that are hardly busier.
- One query makes a map count as in use for an hour, and its cells then go before the folds of far busier maps.
- A small query is sent by what its first map's homes hold, and not by all its maps.
