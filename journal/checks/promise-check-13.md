# The thirteenth check of the promises

The independent check of the promises ran commit 1540d812, unchanged, on 6 cores of a machine whose load average was 48 to 230. Each node was a process of its own, and the store was a folder.
It saw no loss of confirmed data, and no wrong answer.

## What broke

| Id | Rows | What happens | Without the trigger |
|---|---|---|---|
| H401 | P218 | A visitor who may see fewer years than a link's sender is told that the map was replaced (2 of 2). | With all years, the link shows the sender's numbers. |
| H402 | 16, 17, U2, O4, P107, P115 | Two control nodes that restart on each other's disks do not vote after 65 to 70 s (4 of 4, with three and five nodes). With the third node killed too, no job was accepted for 65 s (1 of 1). | Healed in 5 s, and 84 jobs were accepted without the third. |
| H403 | 16, 17, O4, P107, P115 | A control node on a copy of another's disk does not vote after 65 s (3 of 3). In two of those runs, the cluster accepted no job meanwhile. | The same. |
| H404 | The test of 25 | `tests/faults hostile` ends in its set-up, as the import of its blank map is refused. | |

## The runs

The runs down to the exchanged disks used TLS. The two loads and the memory runs reuse the twelfth check's scripts.

| Run | Seed | Control nodes | Faults | Figures | Outcome |
|---|--:|--:|--:|---|---|
| `check.py`, ten trials | 13001 | 5 and 3 | 79 | 40,111 calls, 2,556 jobs | held |
| Load, judged by SciPy | 13101 | 5 | 30 | 9,340 calls, 406 jobs, 2,219 answers judged, 16 rehearsals | held; the slowest healing took 14 s |
| The same, with jumping clocks | 13102 | 3 | 15 | 4,845 calls, 261 jobs, 731 answers judged, 6 rehearsals | held |
| Partial faults: large packets dropped, throttling, resets, hung and full disks, restart loops | 13201, 13202 | 3 | 23 | 1,206 jobs and 967 queries judged by SciPy, 441 imports | held; with all control disks full, 503 until there was room |
| `run` against `query` and `submit` on 8 grids, with files, sets and `job:ID` | 13302 | 3 | 30 | 358 equal, 37 refused alike | held; 13 picks from `job:ID` were refused, as a buffer is named `r0 200m` there |
| Heavy jobs of 7 users | 13401 | 3 | 17 | 81 answers equal `run`'s; a worker's peak was 738 MiB | held |
| Heavy jobs of 24 users | 13402 | 3 | 0 | a worker's peak was 846 MiB, of the recommended 1 GB | held; answers not compared |
| Workers on lines of 5 and 20 Mbit/s | 1 | 3 | | 11 jobs, the longest 43 s | all ended; answers not compared |
| Exchanged and cloned disks | 13501, and none | 3 and 5 | | every job that was read back was right; four runs ended without reading theirs | **broken** |
| `tests/faults hostile` | 13601 | 3 | | | **did not start** |
| Visitors' links in Chromium | | 3 | 0 | 8 links; 11 of the page's own tests passed | **H401**; no token or hidden data showed |
| 27 files of `tests/cluster` and `tests/cli` | | | | 699 tests | passed |

Four runs failed through the check itself. Seed 13301 gave sets to `--regions` and `focal` no output, and its 61 differences were not all read. One slow line had a wrong path to the store, and one asked for too large a result.
The first run of 13201 ended when the kernel refused to lower a node's limit on open files, so that fault was left out.

## Verdicts

"Held" means that these runs did not break the row, and not that they tried each of its clauses.

| Verdict | Rows |
|---|---|
| **Broken** | U2, 16, 17, O4, P107, P115, P218 |
| Held in the recorded runs | B1 to B5, B9, U1, U3; 1 to 15, 18 to 24, 26 to 28, 30 to 34; SEC2, SEC6, SEC8; O1, O2, O5 to O7, O9 to O11; API1, API2, API4 to API7; CLI1, CLI3, CLI4; M1, M17, M21; T1, T2, T4, T5; Q1 to Q3; R1, R2, R4; P101 to P103, P117, P120, P123, P135, P141, P155, P168, P170, P172, P227, P236, P239 |
| Held in the project's own tests, or in part | SEC1, SEC3 to SEC5, SEC7; O14, O16, O17; API8, API9; CLI6; M2, M4 to M7, M9 to M11, M13 to M16, M18 to M20; T3; P129, P136, P139, P144, P146, P148, P151 to P154, P176, P188, P217, P237, P238, P240 to P242, P247, P251, P252, P274, P289, P290 |
| Not judged, as its trial did not start; the known H8 stands | 25 |
| Not checked | B6 to B8, 29, SEC9; O3, O8, O12, O13, O15, O18 to O22; API3, API10; CLI2, CLI5; M3, M8, M12, M22; Q4, Q5; R3, R5; every row from P101 to P297 that is not named above |

The known G20 (row 6), R310 (33), J61 (SEC1) and K109 were not tried again, and still stand. Nothing ran on a bucket, on an earlier release or on 1,000 workers.

## Leads

- `--mmu 5000cells` on a `spiral` of 4,200 by 4,200 cells was 65% done after 24 core-seconds. A query's price may not cover that.
- A worker's 846 MiB leaves little of 1 GB. Memory was sampled, and no limit was enforced.
- While one control node's large packets were dropped, the other two refused 24 of 66 queries, and an import took 38 s (seen once).
