# Caches: the first jobs on a map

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

## What is left

- Some of those later jobs still fetched up to 370 MB, and one 2.3 GB, although each leaf was in some cache by then. We think
  that offers are taken up too late on machines that are busy copying, and have not shown it.
- Five lone jobs, eight seconds apart and each from a new client, then took 0.37 to 0.51 s while reading nothing. The last copies
  may have been under way. But every other figure of ours is of jobs that follow one another closely, and an analyst's do not. Idle workers
  give back their threads and memory after 3 s, and idle TCP connections start slowly. That is the next thing to measure.
- Only the last map is forecast, and chips never are.
