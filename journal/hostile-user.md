# A hostile user, and the faults after the redesign

One user who attacks the API, the ledger or the polygons' checks does the others little harm, and no job of theirs fails.
One who submits long jobs makes them wait until he stops, and can run a worker out of memory.
All 120 kinds of fault broke no promise, but nineteen had stopped hitting their job and were mended.

Someone who had not written the system did this work. The numbers are from a shared 32-core VM with a load average near 100.

## The comparison

It was fixed before the first run, and [the tests' README](../tests/faults/README.md#the-hostile-user) describes it. One quiet run followed by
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

## A first attempt at a fix, taken out again

The commit "cluster: other users' leaves run beside a long one, and a worker has one memory budget" has it, with its own version of this page, and
the next commit removes it. Once a leaf had run for 100 ms, other users' leaves started beside it, and the same user's went to queues of low priority.
One budget for the whole worker stopped the largest task first.

No worker aborted in two runs. But the others' p99 was 10.2 s against 0.79 s in one run, for a cause that we did not find. In the other it was 116 s
against 0.55 s, or 2.8 s without two jobs whose waits the judge may have timed wrongly. Its own test of three large tasks on one worker never passed,
and it doubles the number of queues, whose cost we did not measure.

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
