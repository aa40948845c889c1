# Caches: the first jobs on a map

The first jobs on a new map took up to a hundred times as long as later ones, because the workers' caches were empty.
We sent each task to the worker that had its data, and made the import fill the caches. The first job then took 0.4 s.
That needed several mechanisms, which [shards](shards.md) have since replaced.

**The problem.** A warm census of the continent takes 0.15 s, and a cold one over 10 s. At 60 jobs a day,
the slowest 1% are therefore the first jobs on a new map, or after a worker has come back with an empty
disk, and the warm figure says little about them. And it was not only the first job. A queue gives a leaf to
any of its pool's four workers, so one that lacked it fetched it, though its neighbour had it. On 64 workers
the first six jobs took 5.6, 4.4, 2.8, 2.3, 1.9 and 0.66 s ([dispatch](dispatch.md)). One such leaf among 400
sets the whole job's wait.

## Getting a leaf to the worker that has it

| Option | Why not |
|---|---|
| Hand the leaf back, and let the queue try the next worker | A pool's two leaves hop at once, so the next worker is as good as random. Eight hops would still miss one leaf in ten. |
| Start fetching, and have the lead ask a second worker | A cold job would read everything four times. And a worker busy fetching one leaf cannot run the other, which it has. |
| Have leads know who caches what | A table for each map, kept true across crashes and evictions, in every lead. |
| **Offer it to the pool** | Built. |

A worker that lacks its leaf says so in a beat, sends the task to its pool's address, and waits 45 ms. Any
worker that has it asks the lead, which gives the first of them the place. If none does, the first worker
fetches. So a warm job pays one look into the cache for each leaf, and a cold one 50 ms. (35cfd58, "cluster: a
leaf finds the worker that has it cached, and caches fill as soon as a map is imported".)

## Filling caches before anyone asks

Workers copied their pool's share only after a job had shown them the map. Now an idle control node answers
a worker's presence with the map that it last imported or counted, once for each life of that worker. This
covers a new map and a new disk alike, and needs no list of who is warm. A store that is a folder on the same
machine is not copied for a mere forecast.

## What went wrong

**Filling the caches made the cold job take 48 s.** We submitted it five seconds after the import, on 800
workers. Those with a leaf stopped their copying, but the other half stood back for only 10 s, which had been
the length of a cold job on another store, and then took most of the bandwidth. Now a worker that fetches for a
job tells its pool with each beat, and the others rest for twice as long as it has taken (141128c, "cluster: a
pool leaves the store alone for as long as one of its workers fetches for a job").

**An offer stood for 20 ms at first.** In a rehearsal on 16 workers, the second job still fetched 58 MB, so
we lengthened it. That did not end such fetches.

**A full disk passed for a warm cache.** The cache listed a copy before writing it. That had cost nothing, as
a bad copy is fetched again, but now such a worker would have claimed its pool's leaves.

## The result

The waits of back-to-back jobs, from empty caches or five seconds after the import, in seconds. The map is the
continent of 120 G cells, on S3. A warm job takes 0.15 to 0.2 s.

| | Workers | Start | First | Then |
|---|--:|---|--:|---|
| Before (7081919) | 800 | import | 20.2 | 17.2, 4.4, 6.2, 4.8, 3.5 |
| Offers (e168e66) | 800 | import | 16.5 | 14.5, 2.4, 1.3, 0.7, 0.6 |
| | 800 | empty | 21.6 | 12.0, 9.6, 6.9, 6.2, 3.7 |

The second job read 0.7 and 0.06 GB from the store, where it had read 11.2. **But it was hardly faster**, and later
ones took seconds while reading nothing. The idle workers were copying their shares, 46 GB in all, and each kept a request
open. So whatever a job needed of the store, if only to save its result, stood in a queue of some hundreds of objects.

A worker now rests after each object by the square of the time that it took: not at all under 50 ms, 2 s after 0.2 s,
and 10 s at most. That should keep the store busy and its queue short, with nobody counting the workers (fdeca50, "packed:
prefetching rests when the store is slow, so that jobs do not queue behind it"). On another set of machines, in turns:

| | Workers | Start | First | Then |
|---|--:|---|--:|---|
| e168e66 | 384 | empty | 14.9 | 15.5, 12.2, 1.9, 0.6, 0.3, 0.3, 0.6 |
| | 384 | empty | 12.8 | 4.1, 4.8, 6.1, 10.1, 4.9, 2.4, 0.6 |
| fdeca50 | 384 | empty | 15.2 | 1.8, 3.9, 1.8, 3.2, 3.4, 1.6, 1.8 |
| | 384 | empty | 12.1 | 2.7, 1.3, 0.4, 0.5, 0.6, 1.7, 0.5 |
| | 384 | import | 19.6 | 8.2, 3.3, 1.5, 1.7, 2.3, 2.0, 2.6 |

So from empty caches the worst later job fell from 10-15 s to 3-4, and the slow spell lasts longer. When 80 of 800 workers came back with
empty disks, no job read from the store, and the worst took 1.2 s.

## Ending the import with the first copy

That still left the first job on every map at 16 to 20 s, a hundred times any other, unless the analyst happened to wait.

| Option | |
|---|---|
| Importing workers keep what they write | It costs no reads at all. But a census cuts the map by the sizes of its graphs, which an import does not know yet, so the packs would lie in the wrong pools. Cutting both by area would unbalance every job. Not built. |
| Compress the graphs in the store | zstd makes them 1.7 times smaller, so 20 s would become 12. Not built. |
| Workers copy from their pool | The only path between them is through the control nodes. Not built. |
| **A second pass of the import**, with the census's own plan, fetches each leaf once | Built (cb9894c, "cluster: an import into a remote store ends by putting each leaf in one cache of its pool"). |

This moves the wait and does not remove it: the import is longer by about what the first job took. But nobody watches an import, and
"imported" now means ready. We rehearsed on 56 workers on seven 4-core VMs, with 8.4 G cells and the store's link held to 320 Mbit/s, so that each
worker had the share of it that one of 800 has. Jobs came 2 or 3 s apart, from new clients. Each row is one run, and its answers were not checked.

| | Import, s | First job, s | Worst of the next 11 to 23, s |
|---|--:|--:|--:|
| Before (db5412f) | 68 | 32.6 | 0.43 |
| The pass, ignoring failed reads | 84 | 9.6 | 0.92 |
| | 82 | 7.9 | 1.9 |
| Failed reads are tried again, and a worker that offers a leaf pulls no more | 94 | **21.0** | 4.3 |
| Without that last rule, but no leaf goes to another pool (caecbd8, "cluster: warming stays in each leaf's pool, …") | 94 | 0.27 | 3.6 |
| The other copies are spread over time | 104 | 0.10 | 2.1 |
| And a job does not reset that pace (cf46b9f, "cluster: the other copies of a new map are spread over time, …") | 94 | 0.12 | 0.23 |

- **A failed read is not harmless.** We thought that a pass on which nothing depends could skip errors. But a saturated store starves some
  connections until they time out, and it seems that this left three leaves in no cache. One is enough to make the job slow.
- **Idle strangers took the waiting leaves**, as they should in a census, and cached them where no job would look. Until then a worker had pulled
  several leaves while its first was on offer. We took that for a bug and fixed it, and so found that it had hidden this. A leaf of this pass now
  waits for its pool. Since that pool may be dead, the driver gives the pass up after 15 s without progress.
- **Resting by the store's delay keeps the store full**, since only a full store has a delay. Saving and reading a result then lose packets, and take
  seconds. But the pass has just measured how long one copy takes. The other three are given twelve times that, so a quarter of the bandwidth.
- **Every job woke the copying.** A worker rested for half a second after its leaf, whatever pace it had been keeping, so all fetched at once.

On 800 workers on 100 VMs (8e73a93), with a store of one machine. Jobs came 3 s apart, beginning as soon as the import had ended, and every digest equalled `run`'s:

| G cells | Import without chips, s | First job, s | Then |
|--:|--:|--:|---|
| 30 | 21 | 0.12 | 0.15, 0.17, 0.12, 0.15, 0.13, 0.13, 0.15 |
| 90 | 79 | 0.38 | 0.37, 0.52, 0.33, 0.32, 0.41, 0.22, 0.21, 0.34, 0.37 |

We tried 120 G twice. The store kept its disk in memory: first the kernel killed its gateway, and then, with a smaller disk, it was full at 99.8% of the map.
Both times the import waited and said why. The old code did not take turns with the new on these machines.

## Lone jobs

Five jobs eight seconds apart had taken 0.37 to 0.51 s, and we suspected the threads and memory that idle workers give back. That is worth little: on
one machine with 24 workers and 12 G cells, jobs 5 s apart had medians of 0.073 and 0.070 s, against 0.065 and 0.065 back to back (`bench/waits.py --gap`). In the last row above,
the two jobs that neither fetched nor retried took 0.22 and 0.21 s, against 0.18 back to back.

## What is left

- Seven of those ten jobs on 90 G cells still fetched 14 to 120 MB, although each leaf was in some cache. Some 300 leaves are on offer at once, and we think
  that a few offers are taken up too late. We have not shown it, nor tried a longer offer at that size.
- Until the other copies are made, which takes minutes for a continent, a leaf whose one holder dies or freezes must be fetched.
- When all caches are lost, or a map has been pushed out of them, the first job is as slow as ever.
- Only the last map is forecast, and chips never are.
