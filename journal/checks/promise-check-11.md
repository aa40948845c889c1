# The eleventh check of the promises

The independent test of the promises ran the program of 7bab56d9, unchanged, on five cores of a busy machine. Several runs shared those cores, so the times are poor.
It looked at what the list of known bugs had left out: five control nodes, TLS, wrong clocks, and a folder that is slow or full.
It found six bugs. None lost data or gave a wrong number.

| Id | Rank | Promises | What goes wrong | Test, in `tests/regressions` |
|---|--:|---|---|---|
| H206 | 1 | 2, P105 | `--mmu-fill neighbour` on a speckled map of 4,000 x 4,000 had not ended after 7.5 minutes of processor time. At 4,200 it takes seconds. A cancel does not stop the worker. | `test_speckled_maps.py` |
| H201 | 2 | U1, 11, O22 | If a folder takes 3 s to sync a file, nothing is confirmed and no job ends. The witness's tidying removes the draft of each mark. | `test_slow_folders.py` |
| H202 | 3 | 11, O21, P121 | After 20 s, one control node that cannot read a map fails jobs on its own word. | `test_one_nodes_rights.py` |
| H203 | 3 | P103, P112 | On a store too full for a stamp, one restore stops `maps` and `maps delete` until there is room. | `test_full_stores.py` |
| H204 | 3 | 33, P131 | One visitor's polygons delay another's small queries, and get them refused. | `test_visitors.py` |
| H205 | 3 | O14 | A worker whose log has stalled does not come back after a control node's restart. | `test_stalled_logs.py` |

Each test failed twice or more, and its control passed. The first came from the heavy jobs below, and the others from reading the code. The random faults found none.

## The load

Five control nodes with TLS and eight workers had a folder on an ext4 of its own. The load and its checker extend those behind H101 to H105.
Clients sent queries and all six kinds of job, with edits, barriers, masks and regions, while maps and sets were imported, corrected, deleted, restored and purged.
The checker holds each answer to SciPy, for some one moment between the request and its answer. It caught 10 of 10 spoiled answers.

New clients imported from a source that changes, fails and breaks off; passed one user's limit on jobs; sent two visitors' queries; and took and rehearsed backups.

| Seed | Faults | Calls | Jobs | Answers judged | Imports of the changing source, done and failed | Rehearsals | Longest healing | Verdict |
|--:|--:|--:|--:|--:|--:|--:|--:|---|
| 1101 | 31 | 8,653 | 428 | 1,763 | 0, 54 | 1 | 23 s | Held. The checker wrongly objected to those 54. |
| 1102 | 10 | 4,504 | 139 | 663 | 1, 10 | 17 | | **The rig failed.** No answer was wrong. |
| 1103 | 26 | 9,244 | 468 | 2,028 | 33, 6 | 14 | 8 s | Held, with one objection, below. |
| 1106 | 23 | 5,968 | 255 | 1,068 | 21, 4 | 12 | 9 s | Held. |

- **The faults.** Kills, pauses and SIGTERM; two old, empty or damaged disks, and two old ones after all nodes died; etcd, NATS and sandboxes alone; partitions; lost and damaged caches.
  The store was away, foreign, read-only, frozen or full, also through a restart. Its calls were slow, hung or failed, for all nodes or for some. Seeds 1102 and 1103 moved clocks by up to 120 days.
- **In 1101** the source changed too often for any import to succeed, and later backups lacked `--overwrite`. Both were mistakes in the load.
- **In 1102** our FUSE file system stopped answering after two minutes, so that even killed nodes could not end. The later runs fail the calls through a preloaded library.
- **In 1103** a job ran that no client knew of. A submission timed out, and its repeat got 404 for a deleted set. The job was entered 0.1 s later, as the set came back, evidently by the first try.
  Promise 9 allows that, but a client takes the 404 as final. This is its second sighting.

## The other runs

| Run | What was seen |
|---|---|
| Five nodes lose up to four disks, with more kills during the repair; seed 1, nine minutes | 677 jobs were acknowledged. After each fault the last 40 were all known. Healing took 35 s at most. With three good nodes, jobs were taken within 6 s. |
| Five nodes go on from the store and backup of 0.3.0, and of 0.2.0; then two take-overs under load, one of a paused cluster | Old results were unchanged. 1,109 checks of new jobs passed. The former cluster confirmed nothing after `take-over`. |
| Heavy jobs and queries of seven users on three workers of one core; seed 1104 | **Ended by hand, for H206,** and not judged. Workers peaked at 748 MiB. |
| The same without `--mmu-fill neighbour`, under 21 faults; seed 1105 | All 61 answers equalled those of `run`. Workers peaked at 726 MiB, and control nodes at 274. |
| A full ext4, a full XFS and no inodes, each through a restart | Deleting and purging freed the space, except as in H203. |
| An upload, an import and an output that do not fit | Each failed with the reason, and its space came back. |
| The own disk of a control node and a worker is frozen for 75 s, or full | All 195 commands succeeded, each within a second. |
| A folder whose calls take 0.3 s, or whose syncs take 0.5 s | Slow, with some 503s, but jobs ended. |

## Verdicts

| Verdict | Promises |
|---|---|
| Broken | U1, 2, 11, 33, O14, O21, O22, P103, P105, P112, P121, P131 |
| Held | B1 to B5, B9, U2, U3, 1, 5 to 10, 12 to 17, 19 to 22, 26 to 31, API5, O1, O2, O4, Q2, R1, R2 |
| Held, as far as checked | 3 and 4 (counts, faces, rows and cells against SciPy; other metrics only against `run`), 18 (nothing failed or expired early), 23 (memory was sampled, not capped), 24 (pending jobs), 34 (a token's maps), API2, API6, API7, O7, O9 to O11, O17, T1, Q3, M17 to M20, P120, P258, P263 |
| Not checked | Every other row. Among them are B6 to B8, 25, 32, API3, all SEC and CLI rows, and all that concerns real buckets, clients, the page, deployments and speed. |

The triggers of H101 to H105, G20 and A101 to A111 were not staged again.

## Leads

- An import that ends just as the store fills should have the effect of H203.
- A large file's `fsync` gives no sign of life, so a slow disk may be taken for a hung one.
- `cut_handshakes` knows a lane only by its port, and on real machines all lanes have the same one. It may cut a sound lane's handshake.
- After a restore on five busy nodes, `cluster up` gave up twice after some 20 s. In the one log that we read, nodes were still joining.
- The ledger's clock runs while the store is away, and nothing then prolongs the time in the trash of a map that a pending job needs (P250).
- `--mmu 5000cells` on a spiral of 4,200 x 4,200 took over 200 s under faults.
