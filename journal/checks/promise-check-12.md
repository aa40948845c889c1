# The twelfth check of the promises

The independent test of the promises ran the program of 6f179e1d, unchanged, on six cores of a busy machine. Several runs shared those cores, so the times are poor.
It found five bugs. None lost data or gave a wrong number. The first came from the faults on 1,000 workers, and the others from reading the latest fixes.

| Id | Rank | Promises | What goes wrong |
|---|--:|---|---|
| [H301](../bugs/jobs/h301-silent-workers-stay.md) | 2 | 16, O6 | On a busy cluster silent workers are never dropped, and small jobs wait for minutes behind hundreds of them. 7bab56d9 dropped them. |
| [H302](../bugs/ledger/h302-many-slow-syncs.md) | 2 | U1, 11, O22 | If each sync in a folder takes 4 s, no job ends. |
| [H303](../bugs/jobs/h303-slow-identical-queries.md) | 3 | P132 | Identical queries that outrun their price are each computed anew. |
| [H304](../bugs/store/h304-regions-of-a-job-without-the-store.md) | 3 | 32 | A warm query on `job:ID` needs the store. |
| [H305](../bugs/jobs/h305-visitors-large-queries.md) | 3 | 33, P131 | One visitor's long queries lock out the others' large ones. |

## 1,000 workers

Seed 1301 had three control nodes, two maps of 320 million cells, and 250 users. All 1,250 jobs and 294 answered queries gave the classes of `run`, and no node was found dead at the end.
Forty jobs were sent a second before each fault, beside a steady load.

| Fault | The slowest of those jobs | Healing, once the nodes were back |
|---|--:|--:|
| 500 workers killed; frozen | 5 s; 6 s | 0.1 s; 1.4 s |
| 900 sent SIGTERM; 999 killed | 8 s; 16 s | 1.1 s; 0.9 s |
| **990 frozen** | **103 s** (H301) | 6.5 s |
| All frozen for 12 s | 26 s | 6.5 s |
| A control node killed; also its disk emptied | 6 s; 8 s | 0.3 s; 0.1 s |
| A control node frozen | 44 s, as our clients waited 12 s each time that they drew it | 2.9 s |
| A NATS server killed; frozen | 12 s; 14 s | 0.7 s; 0.8 s |
| All control nodes killed for 12 s | The median was 26 s | 6.2 s |

Three bursts of 250 users' jobs then went to 800 workers of each program (seed 1302). All results were right. The programs ran one after the other, and not in turns.

| Program | The last job of each burst | The largest NATS server |
|---|---|--:|
| 0.3.0 | 15.8, 17.2 and 16.5 s | 676 MiB |
| 7bab56d9 | 11.6, 12.5 and 11.5 s | 368 MiB |
| 6f179e1d | 10.8, 12.0 and 9.8 s | 287 MiB |

## Five control nodes, with TLS

These had the load, the faults and the checker of [the eleventh check](promise-check-11.md), which holds each answer to SciPy. The folder was also slow, full, failing, foreign or away.

| Seed | Faults | Calls | Jobs | Answers judged | Imports of the changing source, done and failed | Rehearsals | Longest healing | Verdict |
|--:|--:|--:|--:|--:|--:|--:|--:|---|
| 1303, with wrong clocks | 31 | 9,619 | 516 | 2,013 | 33, 13 | 16 | 38 s | Held, once the checker was changed. |
| 1306 | 33 | 8,291 | 435 | 1,665 | 25, 13 | 14 | 12 s | Held, with one objection. |

- **In 1303** the checker objected to 42 refusals, since it lacked the new rule on maps that name a code differently. It now accepts those only for edits or a change on maps whose legends then differed.
- **In 1306** a job ran that no client knew of. It began 3.5 s after its map's first import ended, on a node at which submissions had just timed out, while others got 404.
  So a first try seems to have outlived its repeat's 404. Promise 9 allows that. This is its third sighting.

## The other runs

| Run | What was seen |
|---|---|
| `check.py --seed 1307 --seconds 80`: `copy`, `requests`, `portal`, `hard`, `blind`, `put-back`, and `upgrade` from 0.3.0 | 13,960 calls, 1,188 jobs and 19 faults; nothing broke. It had no time for most of the faults of `portal`, or for `workers-on-a-copy`. |
| Overlapping heavy queries on several maps, with 113 hang-ups, and workers paused and restarted; seed 1304 | All 3,407 layers of 1,360 answers equalled the jobs'. Workers of two cores peaked at 1,402 MiB. |
| Terms of 20 s, with clocks that jump by 120 days; seed 1308 | The result expired after 23 s, and its job stayed done. A pending job's map stayed in the trash, also through a longer outage of the store. |
| All but one or two of 100, 200 and 400 workers frozen | Small jobs took up to 22, 20 and 52 s. With 7bab56d9 the last two took 45 s, and with 0.3.0 the first 17 s. |

## Verdicts

| Verdict | Promises |
|---|---|
| Broken | U1, 11, 16, 32, 33, O6, O22, P131, P132 |
| Held | B1 to B5, B9, U2, U3, 1, 5 to 10, 12 to 15, 17, 19 to 22, 26 to 28, 30, 31, 34, API5, O1, O2, O4, Q2, R1, R2, T1, T2 |
| Held, as far as checked | 2 (but for H302), 3 and 4 (as in the eleventh check), 18, 23 (memory was sampled, not capped), 24 (pending jobs), 29 (from 0.3.0), SEC8, API1 to API4, API6, API7, CLI1, CLI3, O3, O7, O9 to O11, O17, O18, Q3, T3 to T5, M17 to M20, P103, P120, P134, P226, P239, P250, P263 |
| Not checked | Every other row. Among them are B6 to B8 (the maps were too small), 25, SEC1 to SEC7, SEC9, M1 to M16, P135 to P222, and P265 to P297. |

Of the known bugs' triggers, those of H201, V81 and Q107 were staged, and those that the trial `hard` holds. V81 did not show in two tries.
H102's long rest and the triggers of H105, H202 to H205 and K109 were not staged again.

## Leads

- In 1303, healing took 38 s after all five NATS servers were killed, though they were ready within seconds. Two clusters of 1,000 workers were starting on the same cores. In 1306 such kills took 4 s.
- A set in pages that a node has read whole should still need the store for a pick, and the other way round.
- `Gate::let_in` starts one call for each that ends, though one end may now make room for two.
- A NATS server's memory was not watched over a whole life of its requests, which is up to 30 minutes.
