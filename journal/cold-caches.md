# Workers that were too busy to warm their caches

**The problem.** The loader used only cores that no leaf needed. A job on a cold cache costs about five times as much, so a load that needs a third of the cores
when warm fills all of them when cold. No index was then built for as long as the load lasted.

## What we chose

When two different jobs miss the cache within 3 s, the worker loads *first copies* beside its leaves for the next 3 s: one fetch and one build for each core.
Those threads are charged to nobody. The loader's own account is overdrawn after 5 s, and would then get 1/28 of a leaf's share.

Not built, and why:

- *Always load beside the leaves.* The first job on a new map would pay for indexes that it cannot use. A lone job still has all the cores.
- *Build the index in the leaf that misses it.* That job then waits for the build, and so does every job behind it. It may also run on a worker that will not keep the shard.
- *Further copies too.* They make no job cheaper.

Small jobs count as misses too, since a cluster that only answers queries has no others.

## Measured

Three control nodes and nine one-core workers on a mock bucket, with the workers on two cores. Twelve users sent 7 jobs a second, in bursts, on three maps of 805, 201 and 67 million cells.
All workers were then restarted with empty caches. Every result was compared with `verify`. The two programs ran in turns, on a machine that was busy with other work.

<!-- COLD -->

**Not measured:** caches that are too small for their maps. Misses never stop there, so the loader keeps its share, and fetches what it may soon evict.

**Test.** The script `WhileJobAfterJobMissesTheCache…` in `shard_loader.txt`.
