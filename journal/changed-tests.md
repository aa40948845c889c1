# Are the changed tests as strict as they were?

A reader who wrote none of them compared the tests of 0.2.0 (be29c50) with those at a6e019e3, and read the later changes to tests that were added in between.
No test of 0.2.0 was deleted, and no seed changed. Five checks were looser than they needed to be, and are tightened. No stricter form showed a new bug.
A verdict comes from reading alone unless it says what ran. The runs were on a busy machine.

## Tightened

| Test | It had become | Now, and what ran |
|---|---|---|
| The simulator's judge | Any tripwire could be broken at any time ([V73](bugs/backups/v73-archived-head-without-a-spare.md)). | Only after a notice of that generation was refused. The suite's 10,000 seeds pass, and 7 break one. A collector that always breaks it fails 187 of 200. |
| The shape `tight` | Three small maps stood for the usual eight. | It has five of the eight, at their usual sizes. Three seeds held every promise, and 0.2.0 failed as W6 and W8 say. |
| `test_s11_`, `test_m3_` | Each had a smaller map than at first. | Each has both maps. Five runs passed, far below the limits. |
| `test_trash.py` | It looked at one field of a stranger's empty trash. | It compares the whole answer. It passed. |

`./dev plant` could not compile its third bug, which left two parameters unused. That is mended. The simulator caught all nine, but the result without its patch table only at about seed 1,900 of 2,000.

## The doubts that were known

- **The first `tight` still fails, and was wrong.** Five jobs of its load needed more than its 48 MiB. Each fails in the same way alone on an idle cluster, also on 0.2.0, and is done with 384 MiB.
  That is a true refusal, which the judge does not allow for. No other promise broke. The map `percolation` stays out on the word of [the first run](strained-clusters.md).
- **`blink-before-a-queue` is stricter than its first forms.** It held in one run, and in one on 0.2.0 its job failed for the error that was over.
- **`test_x20_` is looser about time:** 200 s for 28. Its import took 13 s. The new check that the worker did not start anew still shows the bug. The 28 s measured the machine, so they were not put back.
- **`test_the_limit_does_not_depend_on_earlier_jobs`** had its limit moved before 0.2.0 ([why](one-run.md)), and has not changed since.
- **`worlds-of-0.2.0.tar.xz` lost nothing.** Every file of its maps has the same bytes as before. The ledger, the ids and the jobs' results were made anew, and two pending jobs were added. The earlier archive passes the earlier five tests.

## The other tests of 0.2.0

| Where | Verdict |
|---|---|
| `tests/faults` | The judge is stricter in four checks and has one more. Memory now includes sandboxes, and an expected failure is gone. The blow at warm workers comes sooner. **Looser:** the stories no longer share the machine with other stages ([why](rare-failures.md)). |
| `tests/sim` | More faults and checks. Its other exceptions are for stamps, probes, notices and the proof's messages, which 0.2.0 did not have. **Looser:** jobs need not end while two control nodes of three lack the store. That is a cost of [H1](bugs/store/h1-copy-of-the-store.md), and promise 16 covers only a minority. |
| `tests/cluster` | Most changes add cases, or an option that a restore now demands. A worker on a copy of the store must now fail no job. **Looser, each for a fix:** an index may come after its import ([W12](bugs/jobs/w12-import-builds-indexes.md)), a server must send an ETag ([K12](bugs/sources/k12-server-without-versions.md)), `open` removes only folders that it marked, and a store may have to be given back from another node's disk. ThreadSanitizer ignores libcrypto's own calls. |
| `tests/unit` | New cases and signatures. One script expects another thing, as exactly: a worker whose step hangs goes on with other tasks ([W5](bugs/jobs/w5-hung-step.md)). |
| `tests/cli`, `deploy`, `fuzz`, `support`, `web/tests` | As strict or stricter. An array without its file's mask is now refused, where it had a warning. Files that only gained lines were searched for skips, and not read. |

## Tests that were added and then changed

Only the changed lines were read. Most were moved, or ask for more. These ask for less:

- **Longer waits:** W6, W13, W53, J50 and A17. W6 and W53 passed once with their first waits.
- **Smaller or other workloads:** C18, K6, S7, S10, W2, W6, W7, W8, J23 and J60. Their first forms were not run for this page.
- **`test_w21_`** has 740,000 triangles for 950,000. We ran the larger number, and it is refused, which is [that fix's recorded cost](bugs/limits/w21-polygons-in-another-crs.md).
- **Removed:** the second test of C12, which had to pause a node at the right moment, and the cluster's test of [G23](bugs/ledger/g23-damaged-snapshot.md). A unit test stands for each. We ran G23's three cases once, and they passed.

Two later changes were read too, and are stricter. The tests of [T75](bugs/mosaics/t75-endless-stac-pages.md) and [E83](bugs/reading/e83-invalid-cells-beneath-a-vrt.md) accepted a doubtful count with a warning, and now want the right count or a refusal.

The function `taken_over` in `test_spare_heads.py` now waits for the former ledger's tripwire. A second reader found no assertion changed. The case that it leaves out is refused on purpose, and has its own `test_v73_`.

A second reader found two changes to the rigs as strict. `local_cluster.py` holds the ports of nodes that are down, and changes no assertion, limit or workload. We saw that such a port still refuses connections, and that a server can still take it, as the tests of taken ports do. The command `memory short` in `script.cpp` is off unless a script asks for it, and no earlier line of a script changed.

## The last changes before 0.4.0

A reader who wrote none of them read every change to an existing test from 64585914 to a2654d78. No limit, wait or seed differs between those two.

| Test | Verdict |
|---|---|
| `test_c414_`, case `overlapping` | It was made to pass, and is an expected failure again, since [its fix was undone](bugs/limits/c414-two-needless-refusals.md). |
| `ImportRules`, on two products | **Looser:** two cases went when [the fix of S424](bugs/classes/s424-products-that-share-a-code.md) was undone. `test_s424_` still shows that bug. |
| `test_trends_of_imports.py` | One pair must now be refused where it had a trend, which is [the cost of B502](bugs/classes/b502-ranges-that-end-at-100.md). Two new cases keep the trend. |
| `test-lsm.R` | It compares ids with those of `patch_polygons()`, and no longer with 1 to 5. As strict, since `test_c415_` checks them against the labelled map. |
| `test_v85_`, `test_s107_`, `test_o501_`, `outages.spec.ts` | As strict. Their preparation or form changed, and no assertion. |
| `test_s425_`, `test_i505_`, `test_r404_`, `test_c413_`, `test_c416_`, `test_same_codes.py` | Stricter: more cases or checks, or cases that must now pass. |

We ran 23 cases of the new and changed cluster tests eight times, with 10 or 20 at once on four cores of a busy machine. Only one failed, and once: `test_s11_a_tiny_geotiff_`, on its wider map.
That import takes one core for 32 s, and the test waits 90 s, so it needs over a third of a core.
