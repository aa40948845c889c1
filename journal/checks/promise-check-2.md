# The second check of the promises after 0.2.0

Somebody who wrote none of the program held it to [the saved list](../../tests/promises/README.md) again, with every node a process of its own on one machine.
No run gave a wrong number or lost a job, a map or a result. Three runs failed, and the death of one control node in them is **not explained**. Five new bugs were found by reading.
The machine had 32 cores and was busy with much else, so the waits say little about speed. [The first check](promise-check-1.md) tells how the list and the judges have changed.

## The runs

Each ran once. "Load" is the machine's load average over one minute.

| Commit | Run | Seed | Faults | Jobs | Calls | Load | Broken |
|---|---|--:|--:|--:|--:|---|---|
| beff5c28 | `tests/faults sweep --no-hostile --clusters 6`: 33 trials | 8201 | 206 | 14,558 | 173,096 | 6 to 263, mostly 180 | **2 and 8** in one trial, **17** in another |
| beff5c28 | `check.py` as it was saved at be29c50: its three trials | 82002 | 36 | 1,715 | 15,694 | 41 to 94 | 13 and 28, falsely |
| beff5c28 | `check.py --seconds 220 --earlier` 0.2.0: all eight trials, every kind of fault | 82003 | 61 | 3,548 | 33,072 | 47 to 142 | **13**, in the upgrade |
| beff5c28 | `trial --shape thousand`: 1,000 workers, ten kinds | 8204 | 10 | 266 | 3,654 | 126 to 214 | none; the worst extra wait was 15 s |
| 0f9ca60c | `check.py --seconds 100`: `main`, `hard` | 82005 | 20 | 1,568 | 13,611 | 96 to 135 | none |
| 4254d8a9 | `check.py --seconds 60`: `main`, `requests` | 82006 | 14 | 369 | 5,409 | 123 to 170 | none |

In the sweep, `freeze-driver-and-cancel-as-import-writes` and `store-503-after-acting-as-import-ends` never hit their job, so they show nothing.
The runs from 82005 on had time for only some kinds of fault. Later commits were not checked here.

## The runs that failed

**A control node vanished** (8201, `6-s3-packs`). Over a minute after the last fault had struck, while the audit only read jobs and downloads, control-1 and its two servers ended.
Its log has no line about it, so it was no SIGTERM, failed check or exception. The kernel killed nothing for memory. That leaves a SIGKILL or a signal such as SIGSEGV, and the harness keeps no exit status during the audit.
The audit then waited for that node in vain. So the judge named 2, and 8 for four results that nobody had yet asked for. If the node crashed, the promise that broke is 20.
The cause may lie outside: the machine's process ids came round every 90 s or so, and other tests, which signal the ids in a roster that may be stale, ran beside it. Nothing proves that they did.
But the kernel, which logs each SIGSEGV here, logged none, and a control node of an unrelated cluster got a SIGKILL in the very same second. The tests now check whose process an id is before they signal it.
Reading the code of downloads found no cause, and 47,000 more such reads, from impatient clients on a folder and on a slow bucket, ended no node.

**"A healthy cluster did not start a job"** (8201, `8-s3-packs`). After an import, three censuses of the new map have a minute between them. At a load of 260 a change took up to 7 s to confirm, and
the client's first four or five tries gave up sooner. The first two censuses were acknowledged after 20 s or more each, and the minute ended during the third. Each had been entered and begun at the first try.
All ended, and the audit found every answer right. The cause is the load together with the cost of [the proof](../bugs/store/h1-copy-of-the-store.md).

**Three late imports undid a delete** (82003, `upgrade`). A node that still ran 0.2.0 ended each of them, and one after taking it over from an upgraded node.
That is [C22](../bugs/requests/c22-free-names.md) in the old program. So its fix protects a free name only once every control node has been upgraded.

**The saved `check.py`** (82002) takes a map in a list for one that has lost its legend, [as before](promise-check-1.md#one-change-to-the-judge-of-checkpy). All six objections are of that kind, and the present judge finds none in the same record.

## The verdict for each promise

"Held" means that a judge looked for a breach in those runs, and found none. The bugs are named in [the next table](#what-was-found).

| Promises | Verdict |
|---|---|
| B1 to B5, B9, U1 to U3 | held |
| B8 | held for frozen workers; billions of labels not checked |
| 1, 3 to 7, 9, 10, 12, 14, 15, 18, 19, 21, 22, 27 | held |
| 2, 8 | held, but for one trial whose audit could not be finished |
| 20 | **in doubt**: one control node ended for no known reason |
| 11 | held in the runs, but **broken by the bugs B2, B4 and B5** |
| 13, API4 | held on one release; **broken by nodes of 0.2.0 during an upgrade** |
| 16, O6 | held in the runs, but **broken by the bugs B1 and B4** |
| 17 | **broken** once at a load of 260, and by the bugs B3 and B4 |
| 28, O11 | held in the runs, but **broken by the bug B3** |
| 24, SEC2, SEC3, SEC6, API9 | held for the hostile CRSs, polygons and GeoTIFFs of the trial `requests`; otherwise not checked |
| 26, M3, M5 | held for imports whose source fails or changes, and for good tiles; otherwise not checked |
| 29 | held for an upgrade from 0.2.0 under load |
| O3 | held in the runs, but **broken by the bug B2**; renewing certificates not checked |
| SEC8 | held for revocations; otherwise not checked |
| O1, O2, O4, O7, O9, O10 | held |
| O5 | held for control nodes; crashing workers not checked |
| API1, API2, API5 to API7 | held |
| API3 | held for results |
| CLI1 | held |
| CLI2, CLI6 | held for downloads, `submit` and Python; otherwise not checked |
| CLI3, CLI4 | held, apart from an outage of a whole five minutes and Ctrl-C, which were not checked |
| M1, M2, M8 to M11, M13 | held for what the loads ask, against SciPy, `verify` or `run` |
| B6, B7, 23, 25, SEC1, SEC4, SEC5, SEC7, O8, O12 to O16, API8, CLI5, M4, M6, M7, M12 | not checked. Most have tests in the suite. 25 is a known issue (H8), and its trial needs a quiet machine |

## What was found

Each came from reading the code at beff5c28, and was then shown on a cluster beside a control. [The list of bugs](../bugs/README.md) tells what became of them.

| Bug | What goes wrong | At 0f9ca60c |
|---|---|---|
| [B1](../bugs/store/b1-unreadable-map.md) | Jobs on one map whose objects the bucket refuses stop all takeovers, and make other jobs start again and again. | mended; its tests pass |
| B2 | During an upgrade, a node of 0.2.0 that takes over a job on buffers fails it as damaged. | open |
| B3 | After a restore, one map in the trash whose manifest is refused closes the whole trash, and stops the collector. | open |
| B4 | On the only control node, a call of a job or of the collector that hangs once is never begun again. | open |
| [B5](../bugs/jobs/b5-queue-for-memory.md) | Waiting for room in a worker's memory counts towards a job's deadline. With a deadline of 20 s, 6 of 206 jobs failed with no fault at all. | mended; 0 of 194 |

## Two further loads

Both ran at beff5c28, with a checker of their own, and found nothing.

**A cluster against `run`** (seeds 1 to 6). Random questions of every kind, with windows, regions, buffers, named sets, an earlier job's regions, tables and maps, were asked of both.
The maps were in metres, feet and degrees, round the Earth, rotated or without a CRS, and of up to 40 million cells. The clusters were cut finely or by packs, with three, five or automatic pools, and with ample, tiny or no caches.
Four of the six runs had 223 faults between them: kills, pauses and lost caches. All 2,786 results and 2,078 outputs were equal, and both refused the same questions.

**Restores against the collector** (seed 21). With one second in the trash, 16 clients deleted and purged the maps and regions of their pending jobs, and restored them about as their time ran out.
Under 34 faults, all of 1,037 jobs ended as done, equal questions got equal answers, and 29 of 254 maps came back. No result was seen to expire, so that race was not tried.
