# The eighth check of the promises: what is remembered, and the two-step proof

Somebody who wrote none of the program added [ten promises](../../tests/promises/README.md#added-in-04) to the list, a trial of what is remembered, and trials on a bucket.
No run gave a wrong number. One answer had a wrong form, and was mended. [Four breaches](#what-broke) are older than this round's changes. Two were mended, one of which could lose confirmed data.
The other two were [mended later](../bugs/backups/v86-stray-writes.md).
The machine's load average was 70 to 250 on 32 cores, so the waits say nothing about speed.

## What was added

- **The trial `remembered`.** Six clients of three accounts ask about five places, each time with one of about 40 details changed: a reclass, a group's name, a window, a vertex, edits, barriers, a mask,
  a mapping unit, `mesh_cbc`, `rank`, `change`, `--at` or `--largest`. Two more send the same as jobs. Meanwhile six owners replace, delete, restore and purge the maps, masks, legends, regions and roads,
  and ask every node the same questions after each change. The command line does so with a set in pages, and with a map that is derived from the one that it replaces.
  The maps have 5.7 and 35 million cells, since landmarks begin at 17 million and queries in parts at 34. Each answer must equal `verify`'s, for versions that had their names meanwhile. Warnings are not compared.
- **`--bucket`** runs trials on a bucket in memory, where one call in 100 is up to 1.5 s late. Only in a bucket do nodes repeat calls, write stamps without a look, and cache cells.
  Its trial `copy` flips nodes between the bucket and fresh copies every 3 to 500 ms, and puts the whole cluster on an old copy, with and without a restart.
- **The older loads reach the workers again.** Their few questions were now answered from memory. Half of `check.py`'s random queries, three quarters of those of `tests/faults`, and both checks of promise 32 say `no_reuse`.

## What broke

| Promise | What happens | Since |
|---|---|---|
| 30 | A query of `rank` had `regions` where a job has `candidates`. The command line hid it. | This round. Mended in e28a4b40 |
| 22, U3 | **A late stamp makes an old copy pass for the store.** See below. | 8e20cdbb has it too. Mended in 9c6c2efd |
| O1 | A control node that is cut off and gets SIGTERM may end by its own alarm after 5 s, with signal 14. Of 9 tries, 2 did at 8e20cdbb and 1 at 4c6b52d1. | 8e20cdbb has it too. Mended in 9c6c2efd, where none of 10 did |
| 11 | A piece of an upload gets its 204 without a proof. If it went to a fresh copy, its import fails. A job also fails if its workers' parts go to a copy twice. Both name the missing object. | 8e20cdbb has both too |
| 14 | A node that has just been shown a copy answers 500 for an object that the copy lacks, and not 503. | 8e20cdbb has it too |

**The late stamp** was found by reading, and then staged. Copy the bucket. Hold the first PUT of each stamp, and let its repeat through. Store a set of regions, and get the 200.
Kill all nodes, swap the bucket for the copy, and let the held PUTs land there. The copy now has every stamp that the ledger names, but not the set.
The restarted nodes trust it and confirm changes on it. When the real bucket is back, they refuse that as an old copy. So each bucket lacks something that was confirmed.
It takes all of these at once, and no drawn fault hit it. With 9c6c2efd a slow stamp is not repeated, and the same staging ends with the copy refused.
The S3 client also repeated a stamp after a broken connection or a 504. It now does so only after a 429 or a 503. libcurl may still send one again on a connection that it finds dead.

## The runs

Each ran once. "Queries" counts those that were answered. The runs of `check.py` had four workers. Commits with a star are of branches, built while they were being worked on.

| Commit | Run | Seed | Faults | Jobs | Queries | Broken |
|---|---|--:|--:|--:|--:|---|
| 5abc9b42 | `queries`, as it was | 80101 | 21 | 1,265 | 1,956 | **O1** |
| c0f6d2f4 | `remembered` | 80102 | 4 | 37 | 1,138 | **`rank`.** Also 14, CLI1 and R1, falsely: two questions were invalid, one option had not landed, and the judge wanted a merged class to keep its name. A first try did not start, for a wrong setting |
| 27c695fb* | `copy --bucket` | 80104 | 11 | 184 | | **11.** Also 2 and 16, falsely: the stand-in could not yet copy an object, so jobs with regions never ended. Seeds 80106 and 80108 were stopped for that |
| 27c695fb* | `copy --bucket` | 80110 | 10 | 482 | | **11** three times, **14** once |
| 8e20cdbb | `copy --bucket`, only `control-flickers` | 80112 | 7 | 432 | | **11** twice, **14** for one request |
| d4c9d313 | `remembered --bucket` | 80114 | 8 | 51 | 3,196 | **`rank`.** The judge first stumbled on a Parquet file |
| a8889810* | `remembered --bucket` | 80116 | 10 | 110 | 2,034 | **`rank`** |
| 2a460b93 | `restore copy blind put-back` | 80117 | 3 | 383 | | none, in four takeovers |
| 2a460b93 | `main --bucket`, with a takeover | 80118 | 12 | 329 | | none |
| a8889810* | `remembered` | 80120 | 6 | 67 | 1,678 | **`rank`** |
| a8889810* | `trial --shape s3-queries` | 80201 | 6 | 153 | 1,299 | none. A first try did not start, since its folder was under /dev/shm |
| c4c020db | `queries` | 80121 | 6 | 245 | 362 | none |
| c4c020db | `hard` | 80122 | 7 | 1,111 | | none |
| c4c020db | `requests upgrade`, from 0.3.0 | 80123 | 10 | 422 | | none |
| c4c020db | `trial --shape queries` | 80202 | 10 | 335 | 507 | none |
| 1d7dc41a | `remembered --bucket`, seven kinds | 80124 | 10 | 109 | 2,798 | none |
| 1d7dc41a | `remembered` | 80125 | 6 | 73 | 2,093 | none |
| 1d7dc41a | `queries`, three kinds | 80126 | 4 | 107 | 508 | none |
| 1d7dc41a | `copy --bucket` | 80128 | 7 | 326 | | **11** twice |
| 8e20cdbb | `copy --bucket`, only `workers-flicker` | 80130 | 6 | 332 | | **11** twice |
| 1d7dc41a | `main`, with a takeover | 80131 | 16 | 709 | | none |
| 0a058873 | `remembered --bucket` | 80132 | 10 | 100 | 3,499 | none |
| 0a058873 | `copy --bucket`, without the two flickers | 80134 | 6 | 124 | | none |

In the last three runs of `remembered`, 6,147 answers reached the workers, 3,470 reused cells and 2,995 reused layers.

**The judge can fail.** `--doctor` spoiled the record of seed 80125 in the 25 ways that it had room for, and the judge named the right promise each time. Seven are new:
a layer of an older map, mask, set of regions, edits or barriers; another legend's name; and reuse despite `no_reuse`. On a first try the doctor itself stumbled on a result with layers.

Without faults, 10,808 random queries at a8889810 equalled their twins with `no_reuse`, warnings and all (seeds 80301 and 80302). Of those, 6,126 reused cells.
Their maps were in degrees, round the globe, in Mercator, with oblong cells and with south at the top.

**Not checked here:** `--region-table` under faults, zones, a sweep of `tests/faults`, the hostile user, and the simulator. The rows R3 and Q5 rest on their own tests.

## A second reading of the fault tests that changed

It covers all changes up to 75ba42f7.

| Where | Change | As strict? |
|---|---|---|
| 5136c44b, `trash_test.cpp` | An ending is made again until it holds | Yes. That is the set-up, and both assertions stand |
| 8e20cdbb, `fuzz/maps.cpp` | A refused census is asked again in map units | Nearly. It takes any refusal for one of distortion, and does not read the message |
| `sim/`, from 6f1dbab0 to 8e20cdbb | Queries, lists, `free_since`, `min_cells` | Yes, [as read before](promise-check-7.md#a-second-reading-of-the-fault-tests-that-changed-since-030). But a query may always be refused for now, so nothing there demands that one is answered |
| `sim/ledger.cpp`, `judge.cpp` | Marks are objects, and the judge looks for them in the true store | Stricter: a mark that went to a copy no longer counts |
| `sim/storm.cpp` | Three more faults | It only adds, but each seed is another history |
| `faults/clients/portal.py`, `rig/query_faults.py` | `no_reuse` | Yes, with the same dice. A quarter of the random queries now test the memory and not the workers |
| `test_queries.py`, the crowd | `no_reuse` | Yes. That keeps its load |
| `test_queries.py`, the map that is purged beneath queries | None at first | It had become **weaker**, since its queries were answered from memory. Now those on two of its three nodes say `no_reuse` |
| `test_o82_` | Every stamp of the reader is held, not just the first | Yes. Otherwise the repeat would get through |
| `test_v85_` | A restore must succeed, and may no longer get 409 | Stricter |
| `test_s21_` | Two spare sandboxes stay | Yes. It pins their number, and the same libraries are barred |
| `witness_test`, `hold_test`, `setbacks_test`, `absent_store_test`, `lead_test`, `worker_test`, `sim/clients.cpp` | New signatures and commands | Yes |
| `query_queue_test` | Two first pieces start in the other order | Yes. Both still start at once |
| `test_p53_` | It also compares the list of jobs | Stricter |
| `test_caches.py`, `test_late_ends.py`, `deadlines_test`, the scripts of the dispatcher and the driver, the model of the proof | New tests | They only add |
| `queries_test` | The node catches up before the first query | Yes. That is the set-up of a test that is new in this round |

The rival without queues was read too. If it is taken up, it needs successors for four tests that it deletes: a task whose body never comes, the ever rarer copies of an untaken task,
a worker of another format, and the backup of a hung leaf.

## After the last fixes

These eight ran side by side on the program of d4943280.

| Seed | Trials | Calls | Faults | Broken |
|--:|---|--:|--:|---|
| 80401 | `main`, `restore`, `copy` | 12,409 | 24 | none |
| 80402 | `remembered`, on a bucket | 11,243 | 13 | none |
| 80403 | `remembered` | 7,174 | 14 | none |
| 80404 | `queries` | 10,656 | 15 | none |
| 80405 | `hard` | 8,499 | 7 | none |
| 80406 | `requests`, `blind`, `put-back`, `upgrade` | 8,310 | 10 | **3**, in `upgrade` |
| 80408 | `copy`, on a bucket | 2,626 | 6 | **11** |
| 80409 | `tests/faults`, with queries on S3 | | | none |

**11** is the known issue V86: two jobs failed because their workers' parts went to a copy.

**3** was broken by ten readings of results on one set of polygons, which the judge holds to today's `verify`. Where both versions answered the same question, 0.3.0's result differs only in `left_out`, by one cell in each region.
Those cells lie within 0.03 cells of an edge, where the judge's maps have no-data. That fits the new placing of polygons, which the changelog lists among the numbers that change.
The same seed gave it again, and so do the two releases' own `verify`, with no cluster. The nearest centres lie 1 and 3 mm from an edge.

So the judge was wrong, and was replaced. **This awaits a second reader.** A result of 0.3.0 must now equal 0.3.0's `verify`, bit for bit, and may come only from a job that was sent before the control nodes were upgraded.
A job that 0.3.0 accepted and this release computed must equal today's `verify`, with 0.3.0's `left_out`. The trial also wants a job to end in each mix of releases, which that of 0.3.0 did not ask.
The test of V82 in 0.3.0 lives on as `test_v85_`, which no longer accepts a refusal. That of G20 was expected to fail, and now pins the limit.

| After V86's fix | Seed | Calls | Faults | Broken |
|---|--:|--:|--:|---|
| `upgrade` | 80406 | 2,187 | 1 | none |
| `copy`, on a bucket | 90101 | 1,227 | 2 | none |
| The same, with only the two flickers | 90102 | 2,375 | 7 | none |
| `hard` | 90103 | 5,901 | 7 | none |
| `main`, `copy` | 90104 | 2,992 | 6 | none |
