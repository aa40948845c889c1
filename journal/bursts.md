# Bursts: the slowest pool sets the pace

250 habitat jobs at once took 18 s on 800 workers, with three quarters of the cores idle.
We had blamed the bytes that pass through NATS, but every job was waiting for the one pool that owned the largest cities.
An import now estimates each pack's patches, and shards are cut by that. The burst takes 14 s, which still misses its target.

## The problem

On 100 machines of eight cores, with "cluster: preload the cells of every map before any index, and skip what is cached without
yielding", the burst took 17.9 s and 19.9 s. That was no better than release 0.1.

**The wrong guess.** We had planned smaller summaries, more brokers, or answers sent straight to the lead. But during a burst each
control node passed only 21 MB a second and was half idle. The jobs' timelines showed something else. Of a job's 20 branches,
19 ended within 0.35 s, and the same one always took 0.8 s.

The workers' logs of 31,439 leaves said why. The plan took all 512 leaves for equal, but their processor times were:

| Cheapest | Median | 90% | 95% | 99% | Costliest |
|--:|--:|--:|--:|--:|--:|
| 9 ms | 20 ms | 42 ms | 65 ms | 95 ms | 151 ms |

Only a shard's pool runs its leaves, and a control node admits the next job when one ends. So the whole cluster goes at the pace of its
slowest pool, whose three workers could finish 14 jobs a second.

## Estimating what a pack costs

The plan used the bytes of a pack's cells. Sixteen packs of each preset, on one thread:

| | `sparse` | `typical` | `dense` | Dense over typical |
|---|--:|--:|--:|--:|
| A habitat job, ms | 3.4 | 23 | 171 | **7.4** |
| A grid of 1,000 cells, ms | 64 | 138 | 376 | 2.7 |
| Core areas, ms | 180 | 418 | 589 | 1.4 |
| The graph, MB | 2.9 | 33 | 251 | 7.7 |
| Estimate: the cells, MB | 3.1 | 20 | 40 | 2.0 |
| Estimate: runs with none of their class above ("tops"), thousands | 299 | 3,338 | 12,149 | 3.6 |
| Estimate: runs with none above or below, thousands | 71 | 733 | 2,782 | 3.8 |
| Estimate: tops squared, over the bytes, thousands | 29 | 563 | 3,732 | 6.6 |

The graph's size would be the best guide, but the store no longer holds graphs, and building one is most of an import's cost. Tops take
one vector compare for each run. Their square is an empirical fit, so we tried it on real maps. Graph bytes for each unit of it were 58 and
67 on `typical` and `dense`, 58 on NLCD's Rhode Island, and 66 on WorldCover's Ecuador. It is too low by a factor of two or three on nearly
empty land (`sparse`, and São Tomé), where a term for the bytes makes up for it. The code divides by runs, block by block, in place of bytes.

All kinds of job share the shards, so no one cost suits them all. We favour the graph, which leaves the farmland's shards somewhat
heavier for core areas.

## What it gained

A second set of 100 machines, with the same 250 jobs in every row but the second run of the first. Every answer was checked.

| | The last job's wait, s | Cores on useful work |
|---|--:|--:|
| Before, on the first set of machines | 17.9 | 25% |
| **Shards cut by estimated patches** ("packed: estimate each pack's patches at import, so that cities get smaller shards") | 14.0, 13.4 | 33, 34% |
| The same, with 12 jobs at a time on each control node in place of 4 (`census_slots`) | 13.9, 13.5 | 33% |
| The same, with 128 pools of six workers in place of 256 of three (`pools`) | 11.2, 11.9 | 42, 39% |

The target was 4 s. With 256 pools, a few branches still end long after the rest, so admitting more jobs only lengthens those pools' queues. It also
doubled the worst wait of small windows. Larger pools even out both the shards and the machines. But each worker then caches and indexes twice as
much, which lengthens the first jobs on a map, so we left the default alone. Those two runs also had some cache misses, as the pools had just changed.

## What to try next

- Let a second pool hold each of the costliest shards, chosen by the times that leaves really took.
- Spend less on a job. At 14.5 core-seconds each, 250 jobs take 4.5 s on 800 cores that never rest, so no scheduling can meet the target alone.
