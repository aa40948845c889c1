# The fourth check of the promises after 0.2.0

Somebody who wrote none of the program held it to [the saved list](../../tests/promises/README.md) again, with every node a process of its own on one machine.
No run under faults gave a wrong number, lost a job, a map or a result, or saw a node die unasked. Seven new bugs were found by reading and by attacks on earlier fixes.
Two of them lose data, and two give a wrong answer. The machine had 32 cores and was busy with much else, so the waits say little about speed.

## The runs

Each ran once. "Load" is the machine's load average over one minute.

| Commit | Run | Seed | Faults | Jobs | Calls | Load | Broken |
|---|---|--:|--:|--:|--:|---|---|
| 16eb12af | `check.py --seconds 220`: `main`, `copy`, `requests` and `hard` | 95001 | 48 | 2,396 | 23,054 | 27 to 166 | none |
| 16eb12af | `tests/faults sweep --no-hostile --clusters 3`: 35 trials | 9501 | 212 | 16,642 | 189,085 | 27 to 166 | none; the worst extra wait was 44 s, in a long outage |
| 16eb12af | [Another checker](#another-checker), on its first try | 95010 | 7 | 140 | 1,866 | not noted | its own mistakes, and [one job that nobody knew of](#the-run-that-failed) |
| 16eb12af | The same, mended | 95011 | 55 | 1,111 | 15,836 | 81 to 166 | none |
| 16eb12af | The same | 95012 | 46 | 960 | 13,183 | 79 to 132 | none |
| e07d3fd2 | The same | 95013 | 19 | 460 | 6,209 | 42 to 107 | none |
| e07d3fd2 | `check.py --seconds 100`: `copy` and `requests` | 95002 | 8 | 237 | 2,455 | 42 to 107 | none |
| d75db06e | `check.py --trials restore`: one take-over | 95101 | 0 | 93 | 1,545 | 160 to 221 | none |
| d75db06e | `check.py --trials blind`: one take-over | 95102 | 0 | 89 | 1,176 | 221 to 238 | none |
| d75db06e | `check.py --trials put-back`: two take-overs | 95103 | 0 | 79 | 851 | 194 to 238 | none |
| d75db06e | `check.py --trials upgrade`, with 0.2.0 as `--earlier` | 95104 | 1 | 243 | 3,457 | 117 to 194 | none |
| 5ddd9d8e | The same | 95105 | 1 | 275 | 3,622 | about 160 | none |
| 5ddd9d8e | `check.py --trials put-back`: two take-overs | 95106 | 0 | 83 | 1,034 | about 170 | none |
| b3e8c895 | `check.py --seconds 120 --earlier` 0.2.0: all eight trials, without eight kinds of fault. It was started by someone who has written fixes | 96001 | 34 | 3,326 | 30,643 | 41 to 116 | none |

At b3e8c895 the simulator ran 100,000 seeds from 13,000,000. One failed, which is [S70](../bugs/jobs/s70-deadline-in-a-delay.md).
Later commits were not checked here. Nor were 1,000 workers or the hostile user.

## The run that failed

In 95010 the checker misnamed a field and sent legends that were too long. It also found a job that no answer had named.
A submission had gone to a paused node and got no answer. Its repeat got 404, as its regions had been deleted. The first copy then made the job when the node woke and the name was in use again.
Promise 9 allows that, since one try had no answer. So the checker now allows as many unknown jobs as keys that had such a try and no 202. The later runs had 3 for 169.

## The verdict for each promise

"Held" means that a judge looked for a breach, and found none. The bugs are named in [the next table](#what-was-found). The verdicts are those of 16eb12af.

| Promises | Verdict |
|---|---|
| B1, B4, B5, B9, U1, U2 | held |
| B2, B3, M5 | held in the runs, but **broken by the bug B72** |
| B8 | held for frozen workers; billions of labels not checked |
| U3 | held in the runs, but **broken by the bugs B70 and B76** |
| 1 to 18, 20, 21, 27 | held |
| 19, 28, O9 | held in the runs, but **broken by the bug B76** |
| 22, O7 | held in the runs, but **broken by the bug B71** |
| 23 | held for the sweep's heavy jobs, where a worker had at most 603 MiB |
| 24, SEC2, SEC3, SEC6 | held for the trial `requests`; otherwise not checked |
| 26, M3 | held for imports whose source fails or changes, but 26 is **broken by the bug B70** |
| SEC8 | held for revocations; otherwise not checked |
| O1, O2, O4, O6, O10, O11 | held |
| O3 | held for restarts, and at later commits for an upgrade; new certificates not checked |
| O5 | held for control nodes, and for a worker that is killed over its budget |
| API1, API4 to API7 | held |
| API2 | held in the runs, but **broken by the bug B75** |
| API3 | held for results |
| API9, CLI1 | held in the runs, but **broken by the bug B74** |
| CLI2, CLI6 | held for downloads, `submit` and Python; otherwise not checked |
| CLI3, CLI4 | held, apart from an outage of a whole five minutes and Ctrl-C, which were not checked |
| M1, M2, M8 to M11, M13 | held for what the loads ask, against SciPy, `verify` or `run` |
| B6, B7, 25, 29, SEC1, SEC4, SEC5, SEC7, O8, O12 to O16, API8, CLI5, M4, M6, M7, M12 | not checked. [The third check](promise-check-3.md) has all but 25, which is a known issue (H8) |

## What was found

Each was shown on the unchanged program at 16eb12af, and all but B73 beside a control. [The list of bugs](../bugs/README.md) tells what became of them.

| Bug | What went wrong |
|---|---|
| B70 | A late copy of an upload's manifest replaced the confirmed one. The import ended as done, with the cells of one map and the cell size of the other. |
| B71 | A replaced machine woke and wrote its old stamp over its successor's. The cluster then took a store that had been rolled back, and lacked a confirmed set of regions. |
| B72 | A STAC item beside the others' grid gained cells, and items of 30 m and 30.1 m got the mean size. |
| B73 | After the cluster had been cut down, `restore --from-disk` named a lagging disk as the better one. |
| B74 | On a world map in Mercator, a box across 180° was acknowledged and then failed, where it should get 400. |
| B75 | An import's idempotency key was accepted for a delete. |
| B76 | A delete that a paused node committed on waking lost as much of its time in the trash as the pause had lasted. |

Thirteen earlier fixes were attacked, and their pages tell how: D21, D50, D55, G23, J62, J64, P52, U52, W10, W54, X50, X51 and X52. B71 to B73 came from that.

## Another checker

It shares no judge with the others. Ten clients raced to import, delete, restore and purge three maps, to change their legends and two sets of regions, and to run jobs on them. One of them sent old requests again.
The history of each name had to be linearizable, with the map, legend and regions that a job got counted as reads. Counts and areas of classes, each patch's cells and perimeter, and labelled maps were held to SciPy.

Its 17 kinds of fault were kills, pauses and SIGTERM, also kills and pauses of a node's etcd or NATS alone, ports that were cut one way, lost packets, old and empty disks, cached files in each other's places, and killed sandboxes.
The last three runs had 4,467 changes, 1,719 late requests and 2,683 results, tables and maps. The record of 95011 was spoiled in four ways, and the checker objected to each.

**A cluster against `run`** (seeds 95020 and 95021, at 16eb12af, without faults). Random questions of all five kinds were asked on small maps of 14 kinds of grid, most of them round the Earth.
All 578 results were equal, and both refused 367 questions. The cluster failed 22 more only after it had acknowledged them, which is B74. Another 41 were miswritten for `run`, and show nothing.
