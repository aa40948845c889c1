# One list of wanted files

A worker's loading and its eviction kept separate accounts, so small caches were wasted and deleted maps stayed.
Now one list, ordered by importance, decides both, and a task goes to the member of its pool that has its shard.
A map needs only one copy to run at full speed, and a very large one gets that copy from its own import.

Built in "cluster, store: one list of wanted files drives loading and eviction".

## The problem

- With a cache of 0.8 times the map's cells, every job fetched a whole map. The cache dropped its oldest file, which on a
  scan is the one needed next, and each miss set the loader going again.
- With four times the cells, three quarters of the cache stayed empty and no index was built. The loader counted a pack once
  for each margin that touched it, and stopped when its own sum passed the budget.
- A purged map of 17 MiB left 99 MiB of indexes behind, since only a full cache dropped anything.
- The planet's first job took 105 s, and its first indexes came five minutes after the import. The store gave 1.2 GB a second,
  so one copy of its 128 GB takes 107 s, and all three copies of the cells and margins came before any index.

## The list

| Option | Why, or why not |
|---|---|
| Mend the loader's sums, and keep dropping the oldest file | The size of an index is unknown until it is built, so the sums stay guesses. A scan still defeats the cache. |
| Cut the list at the budget, and delete all else | It needs the same guesses. It also deletes what an import has just written, and what a pool change will want back. |
| **Give the cache the order, and let a file displace only later ones** | Built. Nobody adds up sizes: the loader goes down the list until a file is refused. Files that are not wanted stay until their room is needed. |

The cache also leaves up to 2 GiB of its disk free, whatever `cache_bytes` says.

Deleting is the one thing that does not wait for room to be needed. Control nodes send the checksums of the folders of all live maps. A
worker removes the others once that list has stood for 5 s, since one control node may lag behind the ledger.

## Maps of which a worker holds nothing

Every worker used to read each new map's manifest, only to find that a small map has no shard in its pools. With 1,000 workers and an import a second,
that [kept a small store saturated](fault-campaign.md#a-thousand-workers-keep-a-small-store-down), and restarted workers took 80 s to rejoin.

| Option | Why, or why not |
|---|---|
| Rest after a slow survey ("cluster: a loader rests after a slow survey") | Both failing seeds passed with it. But it only spreads the same reads out. And any survey of 0.45 s, even one that was slow for the size of its map, puts the next off by 10 to 30 s, although the pools may have changed. |
| Send the manifest with the assignment | The planet's has megabytes, and every change of partners would send it again. |
| **Send the map's size** | Built. A map has at most one shard for two packs, and their pools follow from its name. So a worker knows without the store that a small map cannot reach it, and reads a manifest only if it is likely to fetch packs too. Nothing waits, and both seeds passed, in one run each. |

Workers that share a cache still open every map, because each must know all that the cache should keep.

## Fewer copies

A pool's queue gives a task to any member. So with one copy in a pool of three, two tasks in three would fetch their shard.
An order of loading is worth nothing until tasks find the first copy.

| Option | Why, or why not |
|---|---|
| More pools, with fewer members | It changes the copies of every map at once, and moves all their data. Queues cost the NATS servers memory. |
| A queue for each worker, and a fixed owner for each shard | A slow machine then sets the wait even when there are three copies. And the worker that imports a shard is whichever was free. |
| Put the task back in the queue | Idle workers pull first, and those are the ones that lack it. |
| Offer it to the whole pool, and wait for a claim | [We had that](caches.md), with a timer that was often too short at scale. |
| **Refer it to each partner in turn** | Built. It takes at most as many hops as the pool has members, with no timer and no table. A worker that has all its shards does not even look. |

The price: a task that is referred to a worker that has just died is lost. Its lead replaces it as it does any task that a queue has lost, which
takes up to 1.5 s. That can happen only while some copy is missing.

A referral goes to whoever lacks least, and of equals to the keeper of the first copy. The members agree on that keeper without
talking, by rendezvous hashing, so a member that comes or goes moves only its own share.

## Keeping what was imported

[Earlier](caches.md#ending-the-import-with-the-first-copy) we rejected this: shards are cut by cost, which an import does not know yet, and cutting by
area would unbalance the jobs. That holds for a continent, where a pool owns a few shards. On the planet it owns dozens, dealt out
in turn from all over the map, and their differences cancel. So a map of over 16,384 packs is cut by area, in its import and in every job.
For smaller maps the import's copy helps where there are few pools. Elsewhere a whole copy takes only seconds to fetch.

**The first version of this kept the copy and hardly used it.** The import cut each shard into several leaves, to keep its tail short. Any member
of the pool could take each, so a shard lay scattered over three or four caches, and the census's one task for it fetched most of it again. The
unit test had compared the shards, and not the leaves. Now the import has exactly the census's leaves. On eight machines of 8 cores with a small store,
for a planet of 520 G cells, once each:

| The import's leaves | Import, s | First job, s | It read from the store, GB |
|---|--:|--:|--:|
| Several to a shard | 121 | 64 | 12.9 |
| **The census's** | 139 | 17 | 0.5 |

The store set the pace of both imports. Larger leaves may have lengthened the tail, but the first answer comes half a minute sooner in all.
