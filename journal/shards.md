# Shards: store only the cells, and let workers own them

Release 0.1 stored indexes six times the size of the cells, and only some of them had a way into the workers' caches.
Now the store holds only the cells, each pool of workers owns fixed shards of a map, and each worker builds its own indexes.
One loop replaced four caching mechanisms, and on 800 workers a warm job of any kind reads no cells from the store.

Built in "packed, cluster: the store holds only cells, and pools own shards and build their indexes".

## The problem

On 800 workers, a plain census of 120 G cells took 0.3 s, but 3,000 districts took 11 to 25 s and core areas over a minute.
One machine did them from the bare GeoTIFF in 8 s and 21 s. The districts were 0.14 s of work for 800 cores; the rest was
waiting for the store, from which four such jobs read 59 GB. Chips were never preloaded, jobs with regions were cut
differently from other jobs, and core areas fetched each pack's eight neighbours whole. Our benchmark had timed only the one
kind of job that [the caches](caches.md) were built for.

## What the store holds

The synthetic continent of 3 G cells, whose GeoTIFF is 223 MB:

| | Store | Caches |
|---|--:|--:|
| 0.1: cells under zstd, graphs and chips | 1,111 MB, of which 210 are cells | copies |
| **Now: cells as runs under zstd** | **147 MB**, of which 141 are cells | copies, and 852 MB of indexes |

We had raced runs before and dropped them, because a graph was faster to count ([the stored form](stored-form.md)). With the
graph out of the store, the question is only which form is smallest and quickest to decode, and runs win both.

A pack's border blocks come first in its object, and are sealed by themselves. A worker that needs a neighbouring pack
only for a margin fetches that prefix, about 23% of it. The alternative was to store each shard with its margin. That ties the
stored form to the shards and to the largest edge depth, so we did not build it.

## Who owns what

| Option | Why, or why not |
|---|---|
| Hash each pack to a worker, as Snowflake does with files | It rebalances well, but a merge tree needs neighbours together: each pack would send its whole rim over the network. Not built. |
| A table of assignments in the ledger, as Druid and Pinot keep | It needs a coordinator, and a write for each change of workers. Not built. |
| **Halve the map into shards of equal cost, and deal them out** | Built. Anyone can work out the shards from the manifest. Shards and pools come in powers of two, so all pools own equally many, and when the pools double a worker keeps half of what it had. |

A job cuts each shard into as many leaves as its cost is worth: core areas get more than a plain census. Every leaf still lies
within one shard, so the kind of job no longer decides where data must be.

Workers report their pool with each presence message, and every control node applies the same rules to those reports. There
is no state to recover. Pools double at six workers each and halve at two and a half, so a cluster near a limit does not flap.

## Preloading

A miss is cheap: the leaf fetches its cells and labels them. So offers, forecasts, `Fetching` messages and the import's warming
pass are deleted. An idle worker walks through its shards of the maps used last, and fills in what its cache lacks.

One old rule stayed. After a read, the loader rests for the square of its duration over 40 ms. Without some rest, hundreds of
loaders put seconds of queue in front of each job that needs the store, and this needs no count of the workers.

## What we got wrong

- **The first loader indexed each pack as soon as it had fetched it.** On real machines with 15 G cells for each worker, building
  the indexes took 3.5 minutes, and in the first minute jobs still read 40 to 80% of the cells from the store. Now all cells
  come before any index.
- **It also rested after a job's reads, and spent a turn on each file that it already had.** A burst of 50 jobs on a half-indexed map
  stayed at four times the warm cost to its end.
- **It opened every live map on every worker,** so a manifest that made its reader run out of memory stopped them all. An existing
  fault test found that.
- **We blamed uneven pools on dealing shards out in order,** and shuffled the bits of their numbers, which barely helped. The cause
  was that one row of packs is a large share of a small branch. Trying both directions of the last cuts brought pools within 5%.

## On real machines

[An analyst's day](two-versions.md#an-analysts-day) has the tables. On 800 workers, this change alone took core areas from over 40 s to
0.8 s. It left districts at 20 s and medians at 5 to 9 s, which we had not expected: every worker still fetched all the polygons
([the fix](many-polygons.md)), and medians still sent every size up the tree.

On 64 workers with less memory than cache, plain jobs became slower than in 0.1. A pack's graph and chips share one file, and jobs by region read
the chips, which probably pushes the graphs out of memory. Keeping them apart is the first thing to try.

## What it costs

Each of a pool's four workers builds the same indexes. That is four times the processor time of 0.1's import, though it is spent
while idle, and in exchange nothing but cells crosses the network. A cluster on one machine shares one cache, and builds each
index once.
