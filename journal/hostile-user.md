# A hostile user, and the faults after the redesign

One user who attacks the API, the ledger and the workers makes no job of the others fail.
One who submits long jobs once made them wait until he stopped, and could run a worker out of memory. Both are mended. He then still more than doubled their waits, which [a third round](processor-accounts.md) took up.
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

## A second round: what the others wait for

This was after [the workers were shared](sharing-workers.md), and by those who wrote the system. We split each wait into the acknowledgement, the run, the
time until the client heard of the end, and the download. We also read from `schedstat` how long each thread had waited for a core.
There were two causes, and both show only when cores are short.

**The slowest jobs are single leaves of 1 to 3 core-seconds.** After 200 ms such a leaf gave way, just as his did, and the kernel then shared the core
between threads. He has two threads on each core, and the analyst one in all. Now each user saves up an allowance on each worker, at a quarter of a core and up to
5 s, and a leaf gives way only once it has spent that. We did not try to lower his leaves further, since an honest long job would then starve beside a burst.

**The median job waits for the control node's loop.** He was charged the processor time of his turns, up to a fifth. But the loop had computed for 2.3 s of 14 and
waited 8.3 s for a core. Half of his work also lay outside his turns, and most of it was copying JSON. He is now charged the time that passes, and in
advance for a long request's later steps, and the steps share one copy of the body.

Old and new ran in turns on four machines of eight cores. Each ran a whole cluster, its clients and the attacker, so a control node had under one core in place of four.
A run had three pairs of periods, except those marked *, which were cut short. The new program still had the two changes that the next paragraph takes out.

| Seconds | Quiet p99 | Hostile p99 | Hostile median | A long leaf's run, over its processor time |
|---|--:|--:|--:|--:|
| The kernel shares cores between threads: before | 3.1, 1.9, 2.1*, 1.4* | 13.9, 26.2, 15.6*, 6.0* | 0.34, 0.39, 0.49*, 0.42* | 9.5, 12, 15* |
| After | 1.6, 1.4, 1.2* | 7.1, 7.4, 6.4* | 0.37, 0.33, 0.41* | 2.9, 3.0, 4.4* |
| It shares them between nodes first (autogroups): before | 0.4, 2.7, 2.8, 1.9 | 4.2, 4.1, 4.8, 5.1 | 0.9, 1.5, 1.5, 1.6 | 4.0, 3.2, 3.9, 4.9 |
| After | 1.1, 1.2, 2.2, 1.1 | 4.5, 4.2, 4.4, 7.1 | 1.1, 0.8, 1.3, 1.5 | 2.7, 2.1, 3.5, 3.3 |

The quiet median was 0.03 to 0.13 s. The whole trial then gave 12.5 s against 1.6 s on the busy machine, where the three slowest jobs had 5 to 6 core-seconds of their own.
So the promise is still missed, and where the kernel shares between nodes the p99 gained nothing. On a busy machine of 32 cores the median went
from 1.08 and 1.09 s to 0.82, though not in turns, against 0.16 to 0.23 s when quiet. We have not measured nodes that have the cores that the manual recommends.

**Taken out again.** "api, node: one user's work cannot keep a control node's loop from the cores" also let a control node's long steps give way, and ran all but one of a user's
API threads at a low priority. Side by side on the busy machine, that took the median from 0.82 to 0.71 s. But in the first two rows above, the p99 of acknowledgements
rose from 0.24 to 0.41 s to 0.72 to 0.96 s. We suspect an honest user's second request, which then had almost no share of a core.

**The test's ratio has become a matter of chance.** The load now includes patch metrics, and the quiet p99 of some 350 jobs is that of the three or four costliest questions that were drawn.
It ranged from 0.4 to 4.3 s for one program. The old program passed in three runs of five with autogroups, while its median wait in those was 5 to 17 times the quiet one. We left the
test as it is. A better one would compare each question with itself.

## Memory within one step

The trial aborted no worker, but its attacks are older than the patch metrics. Four users who each asked for `enn_mn` on the map of noise aborted a worker in one second. So did four more
of the nine jobs that we tried. One step allocated hundreds of MiB before its task next looked at its meter.

| Option | Why, or why not |
|---|---|
| More checks inside each step | Every new analysis would have to remember them. |
| Let one large task run at a time | One user's long task would block the others', and one step alone could still be too large. |
| **Refuse a block of 1 MiB or more that takes all tasks a quarter past the budget** | Built. `operator new` throws, the task is tried again, and its thread ends, since its scratch buffers may be half written. Calls to the store and imports are exempt. |

Two jobs still aborted the worker after that. `RLIMIT_DATA` counts the gaps in the heap, so the system refused a block when only 217 MiB were resident. A task now takes that
as a refusal too, unless the limit is far below the recommended memory: a fault test showed that such a job must still crash and fail, not wait.
Then none did, and the most that was resident was 839 MiB.

Stopped tasks used to start again at once, and took the core from the one that was spared: a task of 6 s took 30. They now wait in the worker until
it ends. Side by side on the busy machine, four such jobs took 24 and 28 s in place of 82.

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
