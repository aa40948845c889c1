# The seventh check of the promises: queries and several maps

Somebody who wrote none of the program added [0.4's promises](../../tests/promises/README.md#added-in-04) to the list, and queries to both harnesses.
No run gave a wrong answer, a loss or a crash, or missed a time limit. The first runs failed on mistakes of the check itself, and one of those [showed a quirk](#a-regions-cells-depend-on-the-other-regions).
All ran on 6 cores of a machine whose load average was 30 to 220, two or three at a time, so the waits say nothing about speed.

## What was added

- **`check.py` has a trial `queries`.** Beside the usual clients, four send queries: one map, lists and patterns; windows, polygons, stored sets and one region of a set;
  background, core areas, medians and change. One sends the same as jobs. Two owners query their name on two nodes the moment that a change is confirmed, and purge often.
  One asks every node just before and after a revocation. Two faults are new: the store goes from all control nodes, and a map and a set are purged while frozen workers hold their queries.
- **Its judge** wants each layer to equal `verify`'s, and SciPy's where that knows the question, for a version that had the name between sending and answer.
  One version of the set must fit all layers. Queries and jobs on one version must also agree in names and warnings.
- **`tests/faults` has the shapes `queries` and `s3-queries`,** and two faults that take S3 away for 20 s under warm queries. `./dev test` runs three faults on the first.

In the trial `upgrade` alone, the judge now lets a result lack `background_cells`. A second reader accepted that, and that the judge counts a query as a read.
The earlier trials keep their load. The new stories come last in a sweep, so that no other trial gets another seed.

## The runs

Each ran once. "Queries" counts those that were answered.

| Commit | Run | Seed | Faults | Jobs | Queries | Broken |
|---|---|--:|--:|--:|--:|---|
| c720fc71 | `check.py`, `queries`, four kinds | 70101 | 4 | 210 | 362 | **14, 30, falsely.** The load sent `tile` with a change by region, which is refused. The judge compared a picked region with the whole set's result |
| c720fc71 | `check.py`, `queries`, with no time for six kinds | 70102 | 20 | 484 | 971 | **3, falsely.** The judge wanted `run.maps` in a job of change. None when judged again |
| c720fc71 | `check.py`, `queries`, only purges | 70103 | 4 | 294 | 433 | none |
| c720fc71 | `trial --shape s3-queries` | 70201 | 6 | 147 | 1,626 | **14, falsely,** 705 times. The judge took every POST but a job's for an import, which may get no 404. `maps_stay` accepted each |
| 15af5a1f | The suite's test | 1 | 3 | 118 | 144 | **14, falsely,** in the same way |
| 15af5a1f | The suite's test, with that mended | 1 | 3 | | | none |
| 58a6120a | `trial --shape queries`, twelve kinds | 70202 | 12 | 375 | 496 | none |
| 58a6120a | `check.py`, `queries`, twelve kinds | 70105 | 13 | 304 | 564 | none |
| 58a6120a | `trial --shape s3-queries` | 70203 | 6 | 111 | 1,230 | none |
| 58a6120a | `check.py`, `main`, with no time for 17 kinds | 70106 | 8 | 139 | | none |
| 58a6120a | `check.py`, `upgrade` from 0.3.0 | 70106 | 1 | 142 | | **3, falsely,** 74 times: 0.3.0's results lack `background_cells`, and differed in nothing else. None when judged again |
| 58a6120a | The suite's test, and `test_judge.py` | 1; 2 | 4 | | | none |
| af68aa9c | `check.py`, `queries`, with no time for 19 kinds | 70108 | 8 | 157 | 248 | none |
| af68aa9c | The suite's test, and `test_short_run.py` | 1 | | | | none |

Only 58a6120a and af68aa9c have the changes to overload, cold caches and hung reads. While S3 was down or silent in seed 70201, all 720 warm queries were answered, the slowest in 0.08 s.
Queries whose map was purged beneath them got the right answer in three episodes, and 404 in two.

**The judge can fail.** `check.py --doctor` spoiled the record of seed 70102 in 36 ways, and the judge named the right promise each time. Nine are new: a last bit, a missing layer,
a map that a pattern missed, an older set, an older map, a false 404, a 500, a revoked token, and two layers swapped. Two more had no room, since this trial has no takeover.

**Not checked here:** promise 33, the store check, queries during a takeover or an upgrade, maps on different grids, and queries from the command line, Python or R.

## After the last fixes

These ran once each at 7487df91, on 32 cores with no other work: the first four side by side, and then the hostile user alone. None broke a promise.

| Run | Seed | Faults | Jobs | Queries |
|---|--:|--:|--:|--:|
| `check.py`, `main restore copy` | 70301 | 29 | 1,622 | |
| `check.py`, `queries`, for 600 s at most | 70303 | 54 | 2,444 | 3,708 |
| `check.py`, `requests hard blind put-back upgrade`, from 0.3.0 | 70304 | 20 | 2,443 | |
| `trial --shape s3-queries` | 70305 | 6 | 132 | 1,049 |
| `hostile` | | | 1,968 | |

Under attack the others' p99 was 1.53 s, against 0.79 s without.

## A region's cells depend on the other regions

A polygon in another CRS can gain or lose a cell when it is picked with `region`, or is alone in its file. In seed 70101, `p1-1` had a `left_out` of 0.0145791 beside `p1-0`,
and 0.0146188 alone: one cell in 25,000. That cell's centre nearly lies on the edge, and the check makes such cells no-data; a real map would change in its counts.
`verify`, `run`, a job and a query agree for each request, and 0.3.0 also gives 0.0146188 alone. So 30 holds, and nothing shows that M8's 1/100 of a cell is passed.
But one town's query need not equal its row in a report on all towns, and the manual does not say so.

To repeat it, call `Truth(70101).write_files(FOLDER)` from `checker/truth.py`, and then `patchcensus run m0.tif --regions p1.geojson --format json`, with and without `--region p1-1`.

## A second reading of the fault tests that changed since 0.3.0

| Where | Change | As strict? |
|---|---|---|
| `faults/rig/nodes.py`, `checker/rig.py` | etcd is reached with `ledger.pem` | Yes. The leader is still found |
| `faults/sources/maps.py` | The resampled VRT has a no-data value, without which it is now refused | Yes. No cell has that value, so a filled gap still changes the census |
| `faults/test_sources.py` | A window's four requests and their bytes are checked with `--fill=none`. By default, 13 requests are allowed | **Weaker by default:** nine more requests, as the manual says, and no limit on their bytes |
| `checker/owners.py`, `checker/trial.py` | Every request for a free name has `free_since` | Yes. The overtaken import must still fail. The bare request is now a 400, which `test_d53_` pins |
| `checker/upgrade.py` | All control nodes restart together, after one has been replaced alone | Yes for losses, with the same load and judge. **It no longer shows that a cluster serves during an upgrade,** which the product has given up |
| `checker/faults.py`, `check.py`, the list's opening | Comments and prose | Yes |
| The list's row 5 | Reworded to allow background | It allowed any cell to be background. The old sentence is back, with the exception named |
| The list's row M6 | Reworded for true metres | Yes. A distortion is still stated from 1%, and more is promised beyond a tenth |
| `promises/test_short_run.py` | New | It only adds |
| `sim/answers.cpp` | Expected results are shared with queries | Yes. The same comparisons, and a plain result now goes through its pages too |
| `sim/clients.cpp` | `free_since` is added | Yes, with the same judge. Some of these imports are now refused at once, so fewer race |
| `sim/requests.cpp` | `min_cells` only with a table | Yes. Without one it did nothing, and is now refused |
| `sim/clients.cpp`, `judge.cpp`, `fleet.cpp`, `requests.cpp` | Queries, and lists of one map | They only add checks. **But they draw more dice, so each seed is another history,** and `tests/planted` was not run again in this check |
| `test_p26_` | The largest age is taken from the ages alone | Yes. The same 60 s, and no comparison of `None` |
| `test_d81_` | One node is made leader first. It must stop within 5 elections, not 40, and then heal | Stricter in its limit, and narrower in its start |
| `test_g20_`, renamed | It expected "failed" and was known to fail. It now pins "done" when the store is away | **Weaker: it pins the breach.** Rows 6 and B4 stay broken in that case, which the manual lists as a limit |
| `test_v82_` | The late removal lands 50 s after the former ledger's end, not after the restore | **Weaker.** A later removal still loses a restored map (U3, 28), and no test has that case. Only [the journal](../bugs/backups/v82-former-collector-of-0-2-0.md) says so outright |
