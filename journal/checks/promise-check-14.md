# The fourteenth check of the promises

The independent test of the cluster ran the program of d24cecde, unchanged, on 8 cores of a busy machine. Several runs shared those cores. Each node was a process of its own.
It saw no loss of confirmed data, and no wrong answer. On 1,000 workers, two tiny jobs took just over a minute. That run was not repeated, so they are [leads](#leads).

## The runs

| Run | Seed | Faults | Figures | Outcome |
|---|--:|--:|---|---|
| 1,000 workers, 3 control nodes, 320 million cells | 14001 | 11 | 1,026 jobs | All equalled `verify`, and none changed later. **Two took 61 and 62 s.** |
| `check.py --bucket`, eight trials with TLS, on 5 and 3 control nodes | 14002 | 67 | 36,952 calls, 1,771 jobs | Held. It had no time for many of its kinds of fault. |
| `check.py`: `upgrade` from 0.3.0, and `blind` | 14003 | 1 | 3,749 calls, 240 jobs, 2 take-overs | Held |
| Load on a folder, 5 control nodes, TLS, judged by SciPy | 14104 | 39 | 13,900 calls, 387 jobs, 2,949 answers, 50 imports of a changing file, 16 rehearsals | Held, once the checker was changed. The slowest healing took 4 s. |
| The same load, on a folder and on Ceph | 14101, 14102 | | | **Void.** The clients did not know that sets now have versions. |
| The same on Ceph, with clocks up to 120 days off | 14105 | 6 | No census ended | **Void.** The bucket refused the nodes for their clocks, and they said so. |

- In 14104 the folder was slow, failing, full, out of inodes, read-only, foreign or away. Nodes were killed, frozen and cut off, and came back on old, empty and exchanged disks.
- Its checker first objected to refusals of maps that name a class differently. It now accepts those 109 only for edits or a change, while both quoted names were in force. It caught 10 of 10 spoiled answers.

## 1,000 workers

| When | The slowest job |
|---|--:|
| A tiny job, after 5 minutes of rest; after 20 more | 0.5 s; 0.1 s |
| A burst of 250 users' jobs | 5.5 s |
| 500 workers killed; 999 killed; 900 sent SIGTERM | 1.0 s; 3.9 s; 2.8 s |
| **990 frozen** | **62 s**, with a median of 0.9 s |
| All frozen for 12 s | 17 s |
| A control node killed; back on an empty disk; on an old one | 3.7 s; 3.3 s; 3.3 s |
| A control node frozen | 43 s; our clients waited 8 s each time that they drew it |
| A NATS server killed | 3.9 s |
| **Once that had healed** | **61 s**, with a median of 0.4 s |
| All control nodes killed for 12 s | 25 s |

## Verdicts

"Held" means that these runs did not break the row, and not that they tried each of its clauses.

| Verdict | Rows |
|---|---|
| In doubt: over the minute once each, and not repeated | 16, 17 |
| Held | B1 to B5, B9, U1 to U3; 1 to 15, 19 to 22, 26 to 28, 30, 31, 34; O1, O2, O4, O6, O7, O9 to O11; API1, API2, API5 to API7; Q2, Q3; R1, R2; T1 |
| Held, in the part that was tried | 24 (pending jobs), 29 (from 0.3.0); SEC8; O3, O5, O17, O18, O20, O21; API4; CLI1; M17 to M20; T2, T5; P103, P107, P115, P263 |
| Not reached, or not judged | B6 to B8, 18, 23, 25, 32, 33, and every row that is not named above |

Two visitors' queries ran for 33, but their refusals were not told apart from those of the faults. The known G20, H8, J61, K109, R310, S425 and V75 were not tried again.

## Leads

- **A job of 99 by 99 cells took 60.6 s on a healthy cluster.** It began 7 s after one NATS server was killed, when every node was ready and counted all workers. Another took 61.6 s beside 990 frozen workers.
  Both said "A task of this job does not reach the idle workers", and both were right. The like times suggest one timer. We did not trace it.
- Each NATS server grew from about 260 MiB to 620 during 25 minutes of rest beside 1,000 workers. We did not see where that ends.
- On crowded cores, a batch of 48 jobs took 55 s beside another user's tiny queries, and 41 s alone. With 7bab56d9 it took 38 and 39 s. Each ran once, and a batch of 16 did not show it. It may be [the cost of H8's fix](../bugs/security/h8-hostile-waits.md).
