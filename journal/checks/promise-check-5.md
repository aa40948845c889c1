# The fifth check of the promises after 0.2.0

Somebody who wrote none of the program held it to [the saved list](../../tests/promises/README.md) again, with every node a process of its own on one machine.
No run gave a wrong number, or lost a job, a map or a result. One new bug was found, which costs only time: [B80](../bugs/security/b80-flood-of-connections.md).
The machine had 32 cores and was busy with much else, so the waits say little about speed.

## The runs

Each ran once. "Load" is the machine's load average over one minute.

| Commit | Run | Seed | Faults | Jobs | Calls | Load | Broken |
|---|---|--:|--:|--:|--:|---|---|
| d9d0c2d3 | `tests/faults sweep --no-hostile --clusters 2`: 33 trials, with a pause between two of them | 9701 | 215 | 15,804 | 175,046 | 49 to over 150 | none; the worst extra wait was 51 s, in a long outage |
| c320a214 | `check.py --earlier` 0.2.0: all eight trials. `main` had no time for five kinds of fault | 97001 | 40 | 2,406 | 25,416 | 100 to 223 | none |
| c320a214 | `check.py --trials main --seconds 70`, with those five kinds | 97002 | 10 | 260 | 4,170 | 163 to 204 | none |
| c320a214 | [Another checker](#another-checker) | 97010 | 25 | 1,034 | 9,200 | 125 to 223 | **SEC1** (B80); and [it did not end](#the-run-that-failed) |
| c320a214 | The same, mended, with six kinds of fault | 97011 | 6 | 171 | 1,740 | 163 to 204 | none |

At d9d0c2d3, 360 tests of `tests/cli` on maps, numbers and outputs passed too. The programs of later commits were not checked here. Nor were 1,000 workers or the hostile user.

## The run that failed

At the end of 97010 the checker paged through the jobs by their ids, where the API asks for a page's `next`. It got the same page until its time ran out.
Every job and result had been read again by then, and the record was judged. Only the search for jobs that nobody had asked for, and the last SIGTERM, were left out. Both held in 97011.

## The verdict for each promise

"Held" means that a judge looked for a breach, and found none. The README's known issues were not provoked again, and each still breaks its promise.

| Promises | Verdict |
|---|---|
| B1 to B5, B9, U1 to U3, 1 to 22, 27, 28 | held |
| B8 | held for frozen workers; billions of labels not checked |
| 23 | held for the sweep's heavy jobs, where a worker had at most 574 MiB |
| 24, SEC2, SEC3, SEC6, API9 | held for the trial `requests` |
| 26, M3, M5 | held for imports whose source fails or changes, and for sets of tiles |
| 29, O3 | held for restarts, and for an upgrade from 0.2.0 under load; new certificates not checked |
| SEC1 | held for what a stranger can read, but **broken by the bug B80** |
| SEC8 | held for revocations, and for an analyst who tries to see others' jobs or the tokens, or to delete another's map |
| O1, O2, O4, O6, O7, O9 to O11 | held |
| O5 | held for control nodes; crashing workers not checked |
| API1, API2, API4 to API7, CLI1 | held |
| API3 | held for results |
| CLI2, CLI6 | held for downloads, `submit` and Python; R, QGIS and the page not checked |
| CLI3, CLI4 | held, apart from an outage of a whole five minutes and Ctrl-C, which were not checked |
| M1, M2, M8 to M11, M13 | held for what the loads ask, against SciPy, `verify` or `run` |
| M4, M6, M7, M12, CLI5, SEC7 | only by the suite's tests of the command line, which passed |
| SEC4, O8, O12, O14 to O16, API8 | only by 31 tests of `tests/cluster`, which passed at c320a214; Slurm not checked |
| B6, B7, 25, SEC5, O13 | not checked. [The third check](promise-check-3.md) has all but 25, which is a known issue (H8) |

## Another checker

It shares no code with the others. Nine clients used five control nodes and five workers, with TLS, and each control node and cache had a file system of its own.
They submitted, cancelled, imported, deleted and restored, repeated old requests, revoked tokens and downloaded. Results, patch tables as CSV, and labelled maps were held to SciPy.
The record of 97010 was spoiled in five ways, and the checker objected to each.

| What was tried | What happened |
|---|---|
| One to four bad disks of five, 31 in all: empty, old, flipped bits, a log or a database that was cut or missing, zeroed pages, and junk in the other files. Also while a node rejoined, or with all down. With three or four, the leader's disk was spared | All voted again within 31 s |
| Two or all five control disks full; two read-only | Jobs went on beside the two. A node on a read-only disk exits with 3 and names the file, and came back once it could write |
| 30 caches that were full, read-only or out of inodes, all five at once, with files kept, removed, flipped or cut | Each census that was timed ended within 2 s, and was right |
| Pauses and cut ports of two control nodes, and kills of everything | Jobs went on, or the cluster healed |
| 146 downloads in 448 pieces from any node, and 159 by the command line through proxies that cut answers | The same bytes each time. Eight more ended with 3 while there was no quorum, and left no file |
| Anonymous floods from 1,000 addresses: idle connections, hellos, requests with wrong tokens, and junk | Nothing was disclosed, and no user's request failed. The first two made a new connection take about 1 s in place of 0.1, which is B80 |
