# The ninth check of the promises: a public portal, cold caches and temporary keys

Somebody who wrote none of the program added [nine promises](../../tests/promises/README.md#added-in-04) to the list, and two trials. The authors had added five rows since 4d01c3b1, and dropped or changed none.
No run of this round's code gave a wrong answer, lost data or showed what a token may not see. Trying the rights by hand found [two serious flaws and two small ones](#found-by-hand).
The machine's load average was 100 to 200 on 32 cores, so the waits say nothing about speed.

## What was added

**The trial `portal`** has the owners of the trial `remembered`, and beside them:

- Tokens with the role `query` and random maps and sets. Each asks a node what that node has just told its account, and tries paths that its role lacks.
- Private sets that are replaced, deleted and restored. After each change another analyst and a guest try the set, and the job that its owner has just submitted.
- Tokens that last 1 to 8 s, and are tried on all nodes for the rest of the run. None may end early, work again, or work once the cluster has been whole for 10 s after its date.
- Readings of `usage`. No count may fall, or exceed what was sent. A query must count once its node has lived through 20 s without a fault.
- `mesh_cbc` for a farm, with new and repeated legends: four times on one map, and then on two, of which only one has landmarks.
- Sixteen plots at the far ends of a map of 317 million cells, and tables of 10,054 regions. All answers must equal `verify`'s.
- A fault in which all workers lose their caches. With every fourth seed, the caches hold only 2 MiB.
- On a bucket, keys that last 6 s. One fault gives out none for longer than that while nodes restart, and one withdraws them early.

**The trial `uploads`** adds six clients that only upload, while nodes are flipped between the bucket and its copies.

Three first tries showed less than they seemed to, which only the counts told:

- No block was read alone, since packs under 128 KiB get no table. The large map now has noise, and a run has 12 to 39 such reads.
- The plots spanned 264 million cells, and a query is cut from 268. The runs before seed 90122 had that flaw. Such a query now has ten tasks.
- `reused_cells` and `tasks` are now hidden from analysts, so `remembered` could no longer tell that anything was reused. One of its three accounts is now an admin.

In seed 90111, 209 of the admin's queries of `mesh_cbc` had at most one task for each map, as with landmarks, and 290 had more.

## Found by hand

| Promise | What happens | State |
|---|---|---|
| SEC2, 3 | **Any analyst could change everybody's zones.** `regions: NAME` meant a set, or else a map. So a new set with the name of a map of zones took its place without a word: 160 ha became 1.9. | Mended before it was merged. Zones are now `map:NAME` |
| 34, T2 | **Going back to 0.3.0 widens rights.** It restores this release's backup, and reads the role `query` as `analyst`. A public token then read a hidden map, and an analyst downloaded another's private set. | Mended. At 2acad6a1, 0.3.0 gave those 401 and 404 |
| T5 | An admin who overwrites a private set becomes its owner, so its former owner gets 404. | Mended |
| 34 | Restoring or purging another's private set by its id gives 403 with the owner's name, and not 404. The id cannot be guessed. | Mended |

These held: misspelled forms of `private`, revisions of a hidden set, a hidden map as zones, a set's id as an upload's, and what the trash, the cluster's state and the metrics show to others.

## The runs

Each ran once, and none is left out. "Queries" counts those that were answered. The runs of `check.py` had four workers. Most had no time for some kinds of fault.

| Commit | Run | Seed | Faults | Jobs | Queries | Broken |
|---|---|--:|--:|--:|--:|---|
| 98b0954b | `copy --bucket` | 90102 | 2 | 151 | | none |
| 98b0954b | `hard` | 90103 | 7 | 1,245 | | none |
| 98b0954b | `main restore copy` | 90104 | 21 | 768 | | none |
| 98b0954b | `portal --bucket` | 90106 | 9 | 54 | 1,356 | R1, falsely: the judge took an expired token's 401 for a wrong answer. It first stumbled on a table's result |
| 98b0954b | `uploads`, where 8 pieces strayed | 90108 | 5 | 277 | | none |
| 00b39416 | `portal --bucket`, seven kinds | 90110 | 16 | 131 | 4,939 | none |
| 00b39416 | `portal` | 90111 | 33 | 161 | 3,740 | none |
| 00b39416 | `requests blind put-back upgrade`, from 0.3.0 | 90112 | 9 | 721 | | none |
| 00b39416 | `uploads`, only the two flickers, where 25 strayed | 90114 | 10 | 1,032 | | none |
| c810df55 | `portal --bucket` | 90116 | 18 | 89 | 2,779 | none |
| c810df55 | `remembered` | 90117 | 13 | 165 | 2,871 | none |
| c810df55 | `remembered --bucket` | 90118 | 9 | 120 | 2,350 | none |
| c810df55 | `queries` | 90120 | 15 | 454 | 902 | none |
| c810df55 | `trial --shape s3-queries` | 90201 | 10 | 321 | 2,109 | none |
| 6a7b12aa | `portal --bucket`, six kinds | 90122 | 22 | 111 | 3,524 | none |
| 6a7b12aa | `portal --bucket`, four kinds | 90124 | 15 | 97 | 3,404 | none |
| 6a7b12aa | `copy --bucket` | 90126 | 9 | 439 | | none |
| 4d01c3b1 | `uploads`, as a control before V86's fix | 90128 | 8 | 820 | | **11**, eleven times, as it should. Also CLI1, falsely: today's Python package met the older program |
| 2acad6a1 | `main restore copy`. This and the next eight ran side by side | 90301 | 10 | 480 | | none |
| 2acad6a1 | `remembered --bucket` | 90302 | 9 | 74 | 1,718 | none |
| 2acad6a1 | `remembered` | 90303 | 8 | 76 | 1,396 | none |
| 2acad6a1 | `portal --bucket` | 90304 | 10 | 45 | 1,184 | none |
| 2acad6a1 | `hard` | 90305 | 7 | 1,014 | | none |
| 2acad6a1 | `portal` | 90306 | 11 | 55 | 1,405 | none |
| 2acad6a1 | `queries` | 90307 | 12 | 299 | 530 | none |
| 2acad6a1 | `requests blind put-back upgrade` | 90308 | 8 | 603 | | none |
| 2acad6a1 | `copy uploads`, on a bucket | 90310 | 11 | 503 | | none |

In seeds 90110, 90111 and 90116, the longest that a token outlived its date was 1.4 s.

**The judge can fail.** The record of seed 90111 was spoiled in ten new ways, and the judge named the right promise each time: three leaks, a guest's change, three wrong expiries and three wrong counts.

**Not checked here:** expiry under wrong clocks, rates, CORS and zones under faults, `s3_sources`, a sweep of `tests/faults`, the hostile user, and the simulator.
Four changes came after these runs: picks that read only their own bytes, leaves that wait for the store without a core, `mesh_cbc` from the smaller side of a border, and compressed answers. Two accounts now ask for those with zstd.
Small results [stay in the store](../two-step-proof.md#what-was-left-out), so there was no second path to check.

## After those four changes

Nine runs on 8b349c76, with seeds from 90400, covered every trial. Eight held. `remembered`, with the seed 90403, **broke promise 11:** a job failed with "A job's edits cannot be read".

Its map was replaced in the millisecond between the placing of its edits and its entry in the ledger. The job was bound to the new version, and its edits lay on the old one. No number was wrong, since edits are filed under their map's folder.
A job with polygons already compared the versions there, and was placed again. Now one with only edits, barriers or a mask does too. The test is `EditsThatWerePlacedOnAReplacedMapAreOutdated`.

## A second reading of the tests that changed

It covers 4d01c3b1 itself, and all changes up to 86f40ac0.

| Where | Change | As strict? |
|---|---|---|
| 4d01c3b1, `test_b71_` | The machine is paused 2 s later, after one more proof | Yes. That is its set-up, and it still fails unless a woken machine has written. Its sleep is a guess, but it has five tries. It passed 8 times of 8. It was not run without B71's fix |
| `test_more_control_nodes.py` | Each node answered a query before the kill | It had become **weaker**: the pending job could end, and the new nodes settle, before the fault. The queries now come last. It passed 9 times of 9 |
| The judge of `upgrade` | What 0.3.0 accepted is held to 0.3.0's `verify`, wholly or in `left_out` | Yes. Each result must still equal SciPy's counts, and one exact document. Stricter too, as each mix of releases must serve |
| `sim/judge.cpp` | A copy of the store no longer excuses a failed job | Stricter |
| `sim/storm.cpp` | One more fault | It only adds, but each seed is another history |
| The model of the proof | Planted bugs are compared with the design that they were planted in | Yes. Against the new design each would pass for nothing |
| `test_stray_writes.py` | More cases | It only adds |
| `scripts/dispatcher.txt` | A waiting leaf goes to a worker without the index after 5 s, and not 1.5 | Yes, for a slower rule: the times are still exact. A new script pins a backup after 1 s without life |
| `scripts/shard_loader.txt`, `packed_map_test`, `remembered_test`, `fold_test` | A border goes when its cells come; files in use stay; folds at the 8th asking; a fold's new checksum | Yes. Each pins the new rule exactly |
| `test_remembered_summaries.py` | Landmarks may come at any asking from the third to the 39th | Looser, as they now come in the background. Every answer is still compared |
| `test_s3_keys.py` | It no longer reads a sandbox's environment | Weaker by itself. `test_sandbox.py` still looks there for an AWS secret |
| `faults/test_sources.py`, `fuzz/maps.cpp` | The reads are counted exactly; only a stated distortion excuses a refusal | Stricter |
| `test_fill.py`, `test_no_data.py`, `test_morphology.py`, `test_e53_` | More maps are asked about, so these declare their fill | Yes, but maps that ran are now refused |
| `test_t24_`, `test_t26_`, `test_z74_` | The clients read what the program reads; a clashing column gets a `_` | Yes. Each pins one outcome |
| `test_c17_` | It deletes a map's first pack, and no longer its first object | Yes. That object is now often a picture, without which a map still counts as whole |
| `measures_test`, the fine globe | 24 seeds of a taller map, with patches on the last seam, for 60 of a low one | Another test, and itself new in this round. It still compares whole tables |
| `faults/rig/import_faults.py` | The caches are emptied before the first census of a new map | Yes. Imports now leave their packs there, so that census could end before the blow. It needs the store again, but a blow to a census on those first copies is not staged |
| The stand-ins for S3, and the unit tests of control, leads, keys and sources | New signatures, ranges and pages | Yes |
