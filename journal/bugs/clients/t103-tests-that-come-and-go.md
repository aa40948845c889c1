# T103: the other tests that came and went

Listed by the independent review of the known bugs, from the developers' notes. We repeated them on five cores of a machine at a load of 100 to 250, whose compilers also used those cores.

## Three were the program's

**`test_d2[far]`.** An opening that got 503 after its commit left an upload open. [D2's page](../requests/d2-leaked-uploads.md) has the fix. A new test stages that 503, and fails without the fix.

**`test_a_corrected_map_takes_the_unchanged_packs_`.** Five seconds after its list of maps last changed, a worker removes the cached files of all maps that are not on it.
But a worker hears of a new import up to 2 s late, and the import's tasks do not wait for that. If the timer fell in between, the worker removed the packs and indexes that the import had just left, and fetched or built them again.
No answer was wrong. With a pause of 3 to 8 s before the correction, the test failed 2 times of 15, both at the short end.

Now the worker notes which files it has when the timer starts, and removes only among those. Newer ones get a timer of their own. With pauses of 2 to 4 s the test then passed 20 times of 20.
`ShardLoaderScript.WhatAnImportLeavesStaysUntilTheListOfMapsCanKnowOfIt` fails without the fix. **Cost:** one more listing of the cache's folder for each change of the list, beside the survey's. We did not time it.

**`test_x51_`** gives a control node 60 s to give back the memory of a burst. The node trimmed its heap only as it grew, or when a thread ended after 60 idle seconds. So the test raced that timer:
7 runs of 8 took over 65 s in all, though none failed. The node now also trims when users have left it alone for 3 to 12 s. The unchanged test then took 11 to 34 s in 20 runs, on less crowded cores.
**Cost:** up to three trims after a burst, on a node that is idle and holds over 128 MiB.

## Three were the tests'

- **`Cluster.freeze` returned before the node had stopped,** in 128 of 200 tries, by up to 25 ms. The backup's test flips bits in etcd's file just then, and `copy_disk` copies a node's folder. It now waits until every thread has stopped, for up to 2 s.
  We saw no test fail for this, so it is not shown to be why the backup's test once failed.
- **`test_monitoring.py`** repeats a job until one reads from the cache. A job that takes what is remembered reads nothing, so it now has `no_reuse`.
- **`test_g7_`** took it that a node has one stamp after 5 s. An old stamp stays for 2 s after the next, so it now waits for that.

The last two, and the fixes of D2 and X51, were written by another developer. We read them, and find the tests as strict: only their set-up changed.

## The repeats

| Test | Passed | Note |
|---|---|---|
| The backup from a sound member | 100 of 100 | On 7bab56d9, with the old `freeze` |
| `test_d2[far]` | 24 of 24 before the fix, 4 of 4 after | So we did not see it fail by itself |
| `test_b71_` | 40 of 40 | Unchanged: it keeps its sleep and its five set-ups |
| C17's first client, each of four cases | 20 of 20 | |
| The stuck leaf | 20 of 20 without the wait for the index, 1 of 1 with it | |
| All unit tests, on five cores | 19 runs of 20, and the last 13 in a row | The simulator's 10,000 seeds were only in the first |
| The 383 unit tests of the folders with servers or threads, four at once on one core | 18 runs of 20, and the last 11 in a row | `TrashTest`, `SharedLimit`, `Sandbox` and `S3Store` passed in all 40 runs |

**Not repeated:** the story `imports`, the page's tests, anything under ASan, and any end-to-end test on one core.

## What failed when the cores were starved

All failures fell in one quarter of an hour, in which about twelve clusters and the simulator shared the five cores too. A run of the unit tests then took ten minutes in place of two.
None of these tests was changed, and they would fail again under such a load.

| Test | Times | What happened |
|---|--:|---|
| `Queues.AllDeliverAfterThreeControlNodesStartTogether` | 2 | It needs 5 s of processor time, and its first lane was not up in 30 s. |
| `Queues.LoseNoneOfThousandsOfTasks` | 1 | The lane was given up because its server fell silent. The test does not send again what that loses. |
| `AdmissionTest.ABurstOfLongRequests...` | 2 | 132 and 188 of 299 were accepted, with seconds between batches. Probably the ledger timed out; the test does not print the reasons. |
| `CrossChecked.TwoOfFiveThatMissedAWrite...` | 1 | A read gave an error, probably its timeout of 0.4 s. |
| Probably `test_the_last_good_disk_carries_on_` | 1 | We lost its report, and infer this from the nodes' logs. The repair took over 24 s and was going well. But `cluster up` gives up after 20 s if any node names a reason for waiting: [O210](../backups/o210-impatient-cluster-up.md). |

The kernel shares the cores between sessions first. Each node of a cluster is a session, and all unit tests share one, so a busy moment of the end-to-end tests starves just these.
`./dev test` therefore runs the unit tests that have timeouts before the end-to-end tests, and all compilers before both. **Cost:** two or three minutes, by arithmetic.

## Further repeats

These ran on 1540d812, or on that with the fix of R401, at a load of 75 to 200 on 32 cores.

| Test | Passed |
|---|---|
| `test_d2[far]`, all of `test_c17_`, `test_b71_`, the backup from a sound member, and both stuck leaves | 100 of 100 each |
| All unit tests, with the simulator, on 24 cores | 20 of 20 |
| The same on one core, which other work shared | 18 of 20 |

Both failures were on the same, crowded core: the simulator, which needs about 470 s of processor time, passed CTest's limit of 900 s. We left that limit as it is. Three more runs never began, since five at once had written CTest's list of tests.
