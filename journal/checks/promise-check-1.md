# The first check of the promises after 0.2.0

Somebody who wrote none of the program held the fixes to [the saved list](../../tests/promises/README.md), with every node a process of its own on one machine.
No judged run gave a wrong number. No run of record lost a job, a map or a result. Five new bugs were found, and four of them are mended.
The machine had 32 cores and was busy with much else, so the waits say little about speed.

## The runs of record

Each ran once. "Load" is the machine's load average over one minute.

| Commit | Run | Seed | Faults | Jobs | Calls | Load | Broken |
|---|---|--:|--:|--:|--:|---|---|
| da2a3665 | `tests/faults sweep --no-hostile --clusters 6`: 33 trials | 6201 | 206 | 13,515 | 178,024 | 39 to 206, mostly 150 | none |
| da2a3665 | `check.py --seconds 220 --earlier` 0.2.0: all eight trials | 62002 | 48 | 3,289 | 29,865 | the same | **CLI1**, once (P5) |
| da2a3665 | `check.py`: the three kinds for which that had no time | 62003 | 7 | 268 | 3,359 | about 160 | none |
| da2a3665 | `trial --shape thousand`: 1,000 workers, ten kinds | 6204 | 10 | 241 | 3,298 | 88 to 131 | none; the worst extra wait was 21 s |
| f2bf147e | The same | 6205 | 10 | 245 | 3,543 | 62 to 222 | none; 16 s |
| f2bf147e | `check.py --seconds 80`: `main`, `copy`, `requests`, `blind` | 62006 | 19 | 952 | 10,034 | the same | 13 and 28, [falsely](#one-change-to-the-judge-of-checkpy) |
| 4be2e4ec | `check.py --seconds 70`: `main`, `copy` | 62007 | 16 | 879 | 8,487 | 37 to 76 | none |
| 4be2e4ec | `check.py`: `hard` | 62008 | 7 | 1,260 | 9,408 | the same | none |

In the sweep, `kill-warm-workers` and `freeze-warm-workers` never hit their job, so they show nothing. The runs 62006 and 62007 had time for only some kinds of fault.
Later commits were not checked here.

## The verdict for each promise

"Held" means that a judge looked for a breach in those runs, and found none.

| Promises | Verdict |
|---|---|
| B1 to B5, B9, U1 to U3 | held |
| B8 | held for frozen workers; billions of labels not checked |
| 1 to 10, 12 to 15, 17 to 22, 27, 28 | held |
| 11, 16, O6 | held in the runs, but **broken at da2a3665 by P2, P3 and P4**, whose tests pass at 4be2e4ec |
| 24, SEC2, SEC3, SEC6, API9 | held for the hostile CRSs, polygons and GeoTIFFs of the trial `requests`; otherwise not checked |
| 26, M3, M5 | held for imports whose source fails or changes, and for good tiles; otherwise not checked |
| 29, O3 | held for an upgrade from 0.2.0 under load, with a takeover and rehearsals of its backups; renewing certificates not checked |
| SEC8 | held for revocations; otherwise not checked |
| O1, O2, O4, O7, O9 to O11 | held |
| O5 | held for control nodes; crashing workers not checked |
| API1, API2, API4 to API7 | held |
| API3 | held for results |
| CLI1 | **broken by P5**, in an upgrade only |
| CLI2, CLI6 | held for downloads, `submit` and Python; otherwise not checked |
| CLI3, CLI4 | held, apart from an outage of a whole five minutes and Ctrl-C, which were not checked |
| M1, M2, M8 to M11, M13 | held for what the loads ask, against SciPy or `verify`; the poles and the like not checked |
| B6, B7, 23, 25, SEC1, SEC4, SEC5, SEC7, O8, O12 to O16, API8, CLI5, M4, M6, M7, M12 | not checked. Most have tests in the suite. 25 is a known issue (H8), and its trial needs a quiet machine |

## What was found

The first four came from reading the scheduler, and were then shown at least twice on a cluster, each beside a control.

| Id | What goes wrong | Now |
|---|---|---|
| [P1](../bugs/jobs/p1-unfit-node-keeps-jobs.md) | A control node that can end no job keeps them all while clients go on submitting to it. | mended |
| [P2](../bugs/requests/p2-purge-on-other-nodes.md) | After a purge, a node that takes a job over fails it for room that is free. | mended |
| [P3](../bugs/jobs/p3-pool-without-store.md) | An import never ends if the workers of one pool lack the store. Nor may a census, if the others are busy. | mended |
| [P4](../bugs/jobs/p4-driver-without-source.md) | An import fails if only its control node cannot reach the source. | mended |
| P5 | During an upgrade from 0.2.0, a new client can send `free_since` to an old node, which refuses a good import as bad input. It came with [the fix of C22](../../docs/reference/api.md#changing-a-name-safely), and showed in one run of two. | open at 4be2e4ec |

## The earlier runs

These ran while the fixes were landing, on the code of their moment, at loads of 40 to 110.

| Seed | Run | Broken |
|--:|---|---|
| 61001 | `requests`, `hard` | 13 (C22), 16 (P1), 17 (a hung read, as in W5), and 2 in `requests`, which was not traced. It was stopped unjudged, as the check itself then waited for ever on the hung workers. That is mended. |
| 61002 | `blind`, `put-back`, `upgrade` | 13 (C22), 27 (C2) |
| 61003, 61004 | `churn`, on three and on five control nodes | 13 (C22), 27 (C2) |
| 61005 | `restore`, `copy`, `requests`, `blind`, `put-back` | 13 (C22) |
| 6101 | A sweep, stopped after 12 trials in favour of newer code | none |
| 61006, 61007 | `upgrade`, `hard` | none |

## The list and the judges

**The list** was compared word by word with that of 0.2.0. No promise was dropped or weakened. SEC8, O16 and M13 were added.

**The judge of `tests/faults`** is at least as strict after [its changes](../judge-gaps.md). Read against be29c50, each changed rule objects to all that it did before:
a long outage is a case of any outage, a 200 is among the statuses that a revoked token must not get, and `end_time` gives the same value as it did.
The harness gained faults and stories, and lost one excuse, for netCDF. No limit or load was eased.

### One change to the judge of `check.py`

Since [the fix of S7](../bugs/security/s7-legends-in-the-list.md) the list of maps has no legends, and the judge took each for lost. It now leaves the legend out of account only where a list does not give one.
In return, an owner asks for its map after every change and not every second one, and each audit asks every node for every map. Judged again, the record of 62006 breaks no promise.
`--doctor` then spoiled it, and the judge caught all 28 ways for which that record had room.

**Second reader.** The change to how the judge reads legends is as strict: each map's legend is now asked for singly, on every node, and compared as before.
