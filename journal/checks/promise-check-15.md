# The fifteenth check of the promises

The independent test of the cluster ran the programs of 94b69b80 and, after the first fixes, of e9fbf265. Both were unchanged, and each node was a process of its own.
Up to four runs shared 8 cores, on a machine whose load was 45 to 175.

**It saw no loss of confirmed data, and no wrong answer.** It found five bugs, and promise 25 failed in both of its runs.

| Id | Promise | What went wrong | Afterwards |
|---|---|---|---|
| [H603](../bugs/limits/h603-sums-of-small-regions.md) | 23 | A `change` by region took a worker of one core to 1.4 GiB, and with buffers to 3.9. | The same jobs take 144 and 183 MiB on e9fbf265. |
| [H604](../bugs/nodes/h604-started-worker-not-listed.md) | O13 | `cluster start` listed no process for the worker in 6 of 348 restarts. | In none of 322 on e9fbf265. |
| [H602](../bugs/upgrades/h602-clocks-in-an-upgrade.md) | 18 | A clock that was set back failed a job that was pending in the upgrade. | Its test passes on e9fbf265. |
| [H605](../bugs/upgrades/h605-clocks-and-deleted-zones.md) | 18, API5 | It still does if the job's zones were deleted. | Open when this check ended. |
| [H601](../bugs/store/h601-queries-without-the-folder.md) | 32, P115 | While a folder is away, warm queries get 503, which blamed the workers. No worker caches a folder's cells, so the condition of 32 is never met there. | The message was mended later. We did not run that. |

## Load under faults

Clients changed names, and sent jobs of every kind and queries. SciPy judged each answer, and each refusal was held to the names' history. All nodes used TLS.
The first two rows are an earlier check by another tester, which had no page. Its program was built beside 775523e4. It left out slow and failing folders and moved clocks, and did not test its judge.

| Program | Seed | Store, control nodes | Faults | Calls | Results judged | Refusals judged | Jobs done; cancelled | Rehearsals | Longest job | Objections |
|---|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 775523e4 | 90417 | Folder, 5 | 34 | 11,266 | 1,817 | 378 | 354; 27 | 12 | 12.6 s | 0 |
| 775523e4 | 90422 | Ceph, 3 | 38 | 7,688 | 1,270 | 473 | 126; 15 | 12 | 16.9 s | 0 |
| 94b69b80 | 15101 | Folder, 3, moved clocks | 46 | 19,837 | 2,875 | 645 | 665; 57 | 18 | 30.8 s | 0 |
| 94b69b80 | 15102 | Ceph, 3 | 43 | 11,916 | 1,811 | 816 | 247; 37 | 15 | 16.9 s | 0 |
| e9fbf265 | 15701 | Folder, 5, moved clocks | 28 | 10,263 | 1,486 | 548 | 333 in all | 11 | 34.8 s | 0 |

- Nodes were killed, frozen and cut off, and came back on old, empty, exchanged and cloned disks. Caches were damaged. The store was away, slow, failing, full, read-only or foreign, and S3's answers were lost, late and torn.
- Before each fault of 15101 and 15701, every node's clock jumped by up to 120 days. The slowest healing took 10 s.
- The judge caught 10 of 10 spoiled answers in the record of 15102.
- One `ledger backup` failed in 90422, and one in 15102. The script allows that under faults and keeps no message, so the cause is unknown.

## Upgrades from 7bab56d9, under load

We followed the manual's steps while clients sent 24 forms of job, plain censuses, queries, imports by the old client, deletes and tokens.
Plain censuses were judged by SciPy. The others, with their outputs, were held to a fresh job after the upgrade, and so only to the program itself. Every key was then repeated, every token tried and every deleted map restored.

| To | Seed | Fault | Jobs | Pending in it | Those ended after | Objections |
|---|--:|---|--:|--:|--:|--:|
| 94b69b80 | 15201 | None | 263 | 18 | 5 s | 38, from our script |
| 94b69b80 | 15202 | SIGKILL, and an old disk | 300 | 19 | 5 s | 0 |
| 94b69b80 | 15203 | An empty disk, and three more kills of all control nodes | 240 | 21 | 19 s | 0 |
| e9fbf265 | 15703 | SIGKILL, and an old disk | 270 | 20 | 5 s | 0 |
| e9fbf265 | 15205 | Three more kills, of 5 control nodes on Ceph | 100 | 8 | 27 s | 0 |

In 15201 the script had stored its edits as regions. It also objected to the order of a table's rows, which is not promised, and to older results that lack the new count `long_way`. The later runs allow those two.

## The other runs

| Promise | Seeds (94b69b80; e9fbf265) | What ran | Outcome |
|---|---|---|---|
| 18, 28 | 15401; 15704 | 110 jobs with a term of 20 s, under 51 jumps of up to 400 days, kills and outages | Results lived 22.6 to 45.1 s. All 77 restores worked. |
| 23, 33 | 15501; 15702 | Costly jobs and queries at once, on speckled maps of 4,096 by 4,096. We sampled the memory, and set no limit. | **Failed** at first: 988 MiB against 953 (H603). Then at most 688 MiB, and 221 on a control node. |
| 32 | 15303, 15304; 15705 | Queries while a bucket refused or hung for 100 s, and a worker froze and restarted | About 3,900 were right. All 200 that failed picked from a large set, and we excuse them: see below. |
| 32 | 15301, 15302 | The same on a folder that was gone, or whose reads hung | **Failed** (H601). 15301 also had the wrong edits. |
| 25, 33 | 15601; 15706 | Small jobs beside one user's flood of jobs | The p99 rose from 0.19 to 0.29 s; from 0.20 to 0.30 s. |
| | | The same beside one visitor's flood of queries | **Failed:** 0.54 s, or 2.8 times; 1.31 s, or 6.5 times. No other user or visitor was refused. |
| 16, 17 | none; 15801 to 15803 | 190 workers, bursts of 250 jobs, and 15 faults | All 1,812 jobs equalled `verify`, and none changed later. The slowest took 50 s. |

- A pick from a set in pages needs its own page. 15303 objected to such picks, which their node had not answered before. The later runs excuse only new picks. Promise 32 says "has read those sets", which is true only of their pages.
- The flooding client of 25 shared the nodes' cores, as did other work. The slowest calls of 15706 lay within 6 s. So we count it as [H8](../bugs/security/h8-hostile-waits.md), and cannot say how much is the cluster's.

## Verdicts

"Held" means that these runs did not break the row, and not that they tried each of its clauses.

| Verdict | Rows |
|---|---|
| Broken, and mended | 23 and the memory of 33 (H603); O13 (H604) |
| Broken | 18 and API5, only in an upgrade (H602, H605); 25 (H8); P115 for queries (H601) |
| Held on a bucket, but for new picks from a large set; not on a folder | 32 |
| Held | B1 to B5, B9, U1 to U3; 1 to 17, 19 to 22, 26 to 28, 30, 31, 34; O1, O2, O4, O6, O7, O10; API1 to API3, API6, API7; Q2, Q3, R1, R2; P103, P104, P107, P134, P226 |
| Held, in the part that was tried | 24 (pending jobs), 29 (from 7bab56d9), the visitors of 33; SEC8; O3, O9, O17 to O19, O21; API4; M17 to M21; T1, T2; P101, P108, P113, P120, P135, P141, P149, P170, P227, P265, P268 |
| Not reached | B6 to B8, take-overs, and every row that is not named above |

The known G20, J61, K109, R310, S425 and V75 were not tried again. Fixes after e9fbf265 were not run.

## Leads

- **Frozen workers.** With 188 or 189 of 190 frozen, the slowest job took 21 to 50 s in all nine tries, and the median about 0.5 s. With 189 killed, it took 1 s. That is within the minute, but not by much.
  Those jobs said "A task of this job does not reach the idle workers", like the two of over a minute in [the last check](promise-check-14.md#leads). The task is sent again after `longest_wait_beside_idle_workers`, 10 s. We did not trace where it went.
- The ceiling on memory refuses only blocks of 1 MiB or more, so any other loop that keeps small ones without asking its meter is like H603. Our other costly requests showed none, but several were cancelled after 30 s.

## Repeated on 3cfb5f5d

A tester who wrote none of the code ran six of the runs once more, with the same scripts, on 8 cores. The machine's load was 36 at the start and 73 at the end.
**No run objected, and none showed a loss or a wrong answer.**

| Seed | Run | Figures |
|--:|---|---|
| 16901 | Load under 29 faults: a folder, 5 control nodes, moved clocks | 10,697 calls, 363 jobs and 11 rehearsals. 1,774 results and 449 refusals were judged. The longest job took 33.6 s, and the slowest healing 5 s. |
| 16902 | Memory (23, 33) | At most 753 MiB on a worker. A control node took 429, against 221 before; we did not trace that. Of 28 costly jobs, 11 were done, 8 failed and 9 were still pending. |
| 16903 | Upgrade from 7bab56d9, with SIGKILL and an old disk | 264 jobs were done and 16 cancelled. The 14 that were pending in it ended after 3.9 s. |
| 16904 | Expiry (18, 28) | 66 jobs under 26 jumps of the clocks. Results lived 22.5 to 34.8 s. All 44 restores worked. |
| 16905 | Queries without the bucket (32) | 1,496 were right. 71 got 503, and the script excused them, as it does new picks from a large set. |
| 16906 | Shares (25, 33) | The small jobs' p99 was 0.31 s at rest, 0.28 s beside a flood of jobs, and 0.50 s beside one of queries. |

- Promise 25 passed for jobs, at 1.6 times, but from a slower rest than before. A visitor's p99 rose from 0.08 to 0.19 s, or 2.4 times, which the script does not judge. **H8 is not shown to be mended.**
- The other verdicts stand for the rows that these runs try. Not run: faults on a bucket other than an outage, queries without a folder, 190 workers, the cases of H602 and H605, the spoiled answers, and commits after 3cfb5f5d.
