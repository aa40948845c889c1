# The third check of the promises after 0.2.0

Somebody who wrote none of the program held it to [the saved list](../../tests/promises/README.md) again, with every node a process of its own on one machine.
No run gave a wrong number, lost a job, a map or a result, or saw a node die unasked. Four trials of the sweep failed: three through the harness, and one on a starved machine.
Three new bugs were found by reading, and one of them lost a result. The machine had 32 cores and was busy with much else, so the waits say little about speed.
[The second check](promise-check-2.md) left many rows unchecked, and those were tried this time.

## The runs

Each ran once, unless the table has it twice. "Load" is the machine's load average over one minute.

| Commit | Run | Seed | Faults | Jobs | Calls | Load | Broken |
|---|---|--:|--:|--:|--:|---|---|
| a55f35ff | `check.py --seconds 220 --earlier` 0.2.0: all eight trials, every kind of fault | 93001 | 57 | 3,755 | 36,599 | 49 to 174 | none |
| 30e0b1a0 | `tests/faults sweep --no-hostile --clusters 3`: 36 trials, of which 35 were judged | 9301 | 207 | 16,810 | 184,460 | 52 to 888 | **17** once; 14 twice, falsely |
| 30e0b1a0 | `trial --shape thousand`: 1,000 workers, ten kinds | 9304 | 10 | 221 | 3,091 | 111 to 177 | none; the worst extra wait was 15 s |
| 30e0b1a0 | The sweep's `9-s3-packs` again, as a control | 9301014 | 10 | 790 | 8,926 | under 135 | none |
| 30e0b1a0 | `trial --shape clocks`, with the harness mended | 9305 | 12 | 383 | 3,803 | over 200 | none |
| 103927c8 | The sweep's `restores`, which had not been judged | 9301032 | 2 | 186 | 4,717 | under 135 | none |
| 103927c8 | `check.py --seconds 120 --earlier` 0.2.0: all eight trials, without five kinds of fault | 93002 | 38 | 2,915 | 28,009 | 52 to 134 | none |
| f0ee0911 | `check.py`: `main`, `copy`, `requests` and `hard`. It was started later, by someone who has written fixes | 94001 | 46 | 3,846 | 31,535 | 17 to 60 | none |

Later commits were not checked here. The harness now also records how a node ended if that happens during the audit. The second check's unexplained death did not come again.

## The runs that failed

**"A healthy cluster did not start a job"** (9301, `9-s3-packs`). After everything had been killed, three censuses of a new map had a minute between them. The [large maps](#large-maps) were running beside it, and took the load from 330 to 750 in that minute.
An acknowledgement took up to 16 s, so the client's shorter tries gave up, and the first census was acknowledged after 45 s. It had begun after 6 s. All three ran, and the audit found every answer right.
The trial's last two kinds of fault were not reached. With the same seed and without that load, it held. The second check had the same failure.

**A 400 for a good request** (9301, `5-clocks` and `network`). The harness's clock jumps also moved a sandbox's processor time. That is [B53](../bugs/jobs/b53-faked-processor-time.md), a fault of the harness.

**`restores` was not judged** (9301). The tester updated the checkout during the sweep, and the newer harness gave the older program an option that it did not know.

## The verdict for each promise

"Held" means that a judge looked for a breach, and found none. The bugs are named in [the next table](#what-was-found).

| Promises | Verdict |
|---|---|
| B1 to B5, B9, U1, U2 | held |
| U3, 28, API3 | held in the runs, also as results expire and jobs are forgotten, but **broken by the bug B50** |
| B6, B7 | held on [large maps](#large-maps). A `continent` of 120 billion cells was not checked |
| B8 | held for frozen workers, and for 4.9 billion patches, though slowly |
| 1 to 12, 15, 16, 18 to 22, 27 | held |
| 13, API4, CLI4 | held in the runs, but **broken by the bugs B50 to B52**. Ctrl-C was not checked |
| 14 | held, but for the harness's own fault |
| 17 | **broken** once, at a load of up to 750 |
| 23 | held, narrowly: a worker of one core reached 980 MiB of its 1,024 |
| 24, SEC2, SEC3, SEC6, API9 | held for the trial `requests` and for extreme options; otherwise not checked |
| 25 | not checked. It is a known issue (H8), and its trial needs a quiet machine |
| 26, M3, M5 | held for imports whose source fails or changes, and for good tiles; otherwise not checked |
| 29, O3 | held for restarts, and for an upgrade from 0.2.0 under load; renewing certificates not checked |
| SEC1 | held for what a stranger can read; slowing users down not checked |
| SEC4, SEC5 | held |
| SEC7 | held for CSV files, terminals and the page's security policy; a copied link not checked |
| SEC8 | held for revocations; otherwise not checked |
| O1, O2, O4, O6 to O16 | held |
| O5 | held for control nodes; crashing workers not checked |
| API1, API2, API5 to API8 | held |
| CLI1, CLI5 | held |
| CLI2, CLI6 | held for downloads, `submit` and Python; otherwise not checked |
| CLI3 | held, apart from an outage of a whole five minutes, which was not checked |
| M1, M2, M8 to M11, M13 | held for what the loads ask, against SciPy, `verify` or `run` |
| M4, M6, M7 | held for the maps [below](#the-rows-that-had-not-been-checked) |
| M12 | held for memory; the checks within a join were not made to fail |

## What was found

Each came from reading the code at a55f35ff, and was then shown on a cluster beside a control. The tester's cases pass at 103927c8.

| Bug | What went wrong |
|---|---|
| [B50](../bugs/requests/b50-late-purge-of-a-result.md) | A purge that had got no answer destroyed a result that had been restored since. |
| [B51](../bugs/requests/b51-late-restore.md) | A restore that had got no answer undid a newer delete of its name. |
| [B52](../bugs/requests/b52-query-of-an-import.md) | An import ignored `if_revision` in its query, and replaced a newer map. |

## Large maps

At 30e0b1a0, with 1,000 workers on ten cores that other work used too (seed 9303). A star means that 100 workers were killed as the job ran. No control node had over 124 MiB, nor any surviving worker over 153.

| Map | Cells | Census | With a small `tile` | Its tiles | Equal to |
|---|--:|--:|--:|--:|---|
| `continent`, 13.4 million patches | 3 billion | 1.0 s | 3.8 s \* | 222,932 | `verify` |
| `ocean` | 3 billion | 0.2 s | 0.9 s | 259,081 | `verify` |
| `checkerboard`: 4.9 billion patches 4-way, and two 8-way with the tiles | 4.9 billion | 524 s \* | 30 s \* | 419,904 | the known counts of patches, cells and faces |
| `ocean`, with one patch of 119 billion cells | 120 billion | 11 s | 9.6 s \* | 692,224 | each other |

The slow census needed 438 core-seconds. Its workers starved the control nodes, lost their connections some 30,000 times, and the job was taken over three times.
It was 77% done after 475 s. The control nodes were then given other cores, and kept them for the rest.

## The rows that had not been checked

These ran at a55f35ff, and the suite's tests at 30e0b1a0.

| Rows | What was tried |
|---|---|
| 23 | Four loads of 150 to 330 s, in which 4 to 14 users asked for the costliest jobs on noise, cancelled and imported. No node died. Workers peaked at 813, 980, 893 and 832 MiB, where their tasks may hold 640. No limit was enforced. |
| SEC1 | 4,200 requests for every path, in six spellings, with no token, a wrong one, a token's hash or the workers' password. Only the open paths answered. |
| SEC4, SEC5 | etcd without a certificate, seven of NATS's managing subjects, secrets on the disks, plain text beyond loopback, the sockets of `open`, and 40 races of three admins who revoke. The S3 policy is by the suite's test. |
| SEC7 | Names with formulas and control characters, in five kinds of CSV and in what six commands print. |
| O8, O12 | Folders without a record stayed. The load [below](#two-further-loads) filled a ledger, and the suite's tests raised etcd's alarm and damaged one node's ledger. |
| O13, O14 | `down` with a stopped node, `up` with every port taken, and the probes without a majority. Slurm and a stalled log are by the suite's tests. |
| O15, O16 | The queue's last tenth, and the ceilings on jobs, uploads, maps, results, trash and requests' memory. Beside another user's 16 jobs, one took 4.8 s in place of 3.2. |
| API8 | 59 uploads with a file flipped, cut, swapped or left out, and a piece with other bytes. Each failed. |
| CLI5 | Ten outputs over a file and beside a style, and 25 pairs of names for a map and itself. |
| M4, M6, M7 | 40 maps and 40 mosaics with NaN, no-data and masks, against SciPy. 24 maps in degrees on three ellipsoids, patch by patch. 16 netCDF files and 16 Zarr arrays, flipped, transposed or uneven. |
| M12 | `run` on two threads took 64 to 65 MB, from 25 million cells to 1.6 billion. |

## Two further loads

Both had a checker of their own, and found nothing.

**Expiry under faults** (seeds 9311 and 9312 at a55f35ff, and 9313 at 103927c8). Results lasted 6 s, the trash 6 s, and jobs 30 s. Clients read results until they expired, restored them about as their time ran out, and repeated their keys.
Others raced to replace, delete and restore the same names. With 9312 the ledger had 1 MiB, and filled. There were about 145 kills, pauses, and old or empty disks, 2,497 jobs and 82,967 calls.
729 results expired, 268 came back with the same bytes, and 214 jobs were seen to be forgotten. Nothing went early, and no revision was used by two changes.

**Extreme options** (seed 9331, at a55f35ff). 5,205 jobs of every kind had numbers at the ends of their types, on maps as small as one cell. 2,818 got a 400, and the rest ended as done.
1,064 were asked again with another `tile`, and gave the same results and tables.
