# A hostile user, and the faults after the redesign

One user who attacks the API, the ledger or the polygons' checks does the others little harm, and no job of theirs fails.
One who submits long jobs made them wait until he stopped, and ran workers out of memory. Now he only slows them, by more than the target allows.
All 120 kinds of fault broke no promise, but nineteen had stopped hitting their job and were mended.

Someone who had not written the system did this work. The numbers are from a shared 32-core VM with a load average near 100.

## The comparison

It was fixed before the first run, and [promises.md](../docs/promises.md#the-hostile-user) describes it. One quiet run followed by
one hostile run would have measured the machine's other work, so short periods alternate on one cluster.

On "cluster: preload the cells of every map before any index, and skip what is cached without yielding", with four periods of each:

| | Jobs | Median wait (s) | p99 (s) |
|---|--:|--:|--:|
| Quiet | 358 | 0.15 | 0.71 |
| All attacks at once | 145 | 0.33 | 23.3 |

The hostile figure is only the length of a period and its tidying: the jobs ended when he cancelled his. Each attack was then run
alone for one period, two commits earlier, where the quiet p99 was 0.98 s:

| Attack | p99 (s) |
|---|--:|
| Jobs that need much memory | 17.8 |
| Jobs that take long | 19.8 |
| Costly jobs that count as small | 13.0 |
| Each of the ten others | 0.8 to 1.7 |

The delayed jobs were acknowledged and started within about 0.2 s, and then waited for a worker. Control nodes let users take turns,
but workers take tasks in the order of their queues, and finish each.

Workers also aborted under their limit of 1 GiB: four times in the first run, and three in the second, there in a task that labelled 1024 x 1024 cells of 250 classes in tiles of 16.
On a fresh worker that task adds 320 MB. `RLIMIT_DATA` also counts memory that is reserved but untouched. In a later run with the limit
lifted, a worker had at most 797 MiB resident, so a limit on resident memory would probably have spared them.

All attacks at once are not the worst case of each. His requests wait behind each other, since a user has eight in progress, so
fewer of his heavy jobs get in. He also never reached his share of the ledger, which `cluster/test_full_ledger.py` covers.

## Sharing a worker

A task now names its user. Once a leaf has run for 100 ms, its worker pulls again. Another user's leaf starts beside it, and one of the same user
moves to a deferred queue of its pool, which idle workers pull (`src/cluster/running_leaves.h`). Leaves shorter than that run as before.
The old tests missed the defect because they put only a small job beside a long one.

The same trial, with the same seed, was run once on this change, at a load average near 90:

| | Jobs | Median wait (s) | p99 (s) |
|---|--:|--:|--:|
| Quiet | 375 | 0.15 | 0.55 |
| All attacks at once | 183 | 0.90 | 116.4 |
| The same, without two jobs | 181 | 0.89 | 2.79 |

Those two jobs each ran in under 20 ms. Each request was first refused with a 404, as its map did not exist just then. The analyst repeated it
13 and 84 s later without waiting for the result, which only the final audit read. The judge counts all of that as a wait.

A second run, in which a leaf stopped for memory was still handed back at once, at a load average near 100, was cut off before its final audit. The median was 0.56 s against 0.22 s,
and the p99 10.2 s against 0.79 s. One job waited 12 s, and another 10 s in a control node's queue; neither cause was found.

So most jobs no longer wait for him to stop, but **the target of twice the usual p99 is missed**. The median is higher than before, when the four
analysts spent most of each period on one blocked job. The rest of the wait is not all in the workers: among the slowest jobs, the acknowledgement alone took up to 0.9 s.

These options were weighed, and none was measured:

| Option | Why not |
|---|---|
| Only idle workers pull the deferred queue | An honest user's second long leaf would wait there behind all of his. So a worker also searches that queue for what it deferred. |
| Defer into the spare queue | One user's long jobs would lose their pools' caches. |
| Hand the task back to its lead, to be queued later | Workers would stand idle meanwhile, even with one user. |
| Pause the long leaves | It is not built, and is the next thing to try. On one core, a leaf beside his two gets a third of the processor. |

The price is twice as many queues on each lane. Three users with long leaves still fill a worker, and leaves just under 100 ms still run in the order of their queue.

## One memory budget for a worker

Each time that a task of over 32 MiB grows by 8 MiB, `operator new` asks malloc what the whole process holds. If that, plus half of the task's own
memory, is over 7/4 of `task_memory_bytes`, the task is stopped; so the largest is stopped first. If other leaves are running, it starts again
when a long one has ended; otherwise it fails. Three such leaves of three users on one worker still delay each other: the first ended after 47 s.
A thread that was stopped, or whose task held over 96 MiB, is replaced, which frees its scratch buffers. Workers also use one malloc arena.

Building an index is under the same budget, and a pack whose index does not fit gets an empty one, which stays in the cache. That was found when an import failed:
indexing 3000 x 3000 cells of percolation takes 550 MB. The first run came before this.

In neither run did a worker abort, and none had more than 537 MiB resident. A malloc that really fails, under a limit below the
recommended memory, still crashes the worker, which reports the task as it dies.

## Tests that had become weaker

| Test | What had happened | Now |
|---|---|---|
| Seventeen faults "as an import fetches" | The import ends before the fetches, so they hit nothing. | Sixteen aim at the new map's first census, held at the same gate. The other checks that the import ends. |
| Two kinds of damage to caches | Rewriting the larger files took 2 s, and the target had ended. | The same damage, made in place. |
| Damage to stored chips | It became damage to caches, so no job by region met a damaged store. | Both are there. |
| Pools and the shared cache | Every trial had fixed pools, and as root private caches. | Two more shapes, with workers that join and leave. |
| The simulator, once a store was copied | It excused any failure as damaged. | The failure must name an object that only one of the two has. |
| Equal work for the pools | It tested 16 pools in place of 20. | 20 again. |

Then 195 faults hit their job in 27 trials, with 10,585 jobs and 110,454 recorded calls, and every promise held.
