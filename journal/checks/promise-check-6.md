# The sixth check of the promises after 0.2.0

Somebody who wrote none of the program held it to [the saved list](../../tests/promises/README.md) again, with every node a process of its own on one machine.
No run broke a promise, but two were [stopped before their end](#what-was-left-out). The machine had 32 cores and was busy with much else, so the waits say little about speed.

## The runs

Each ran once. "Load" is the machine's load average over one minute.

| Commit | Run | Seed | Faults | Jobs | Calls | Load | Broken |
|---|---|--:|--:|--:|--:|---|---|
| e834cec8 | `tests/faults sweep --no-hostile --clusters 2`: **22 of its 35 trials** | 9801 | 168 | 9,801 | 125,405 | 60 to 276 | none; the worst extra wait was 49 s, in a long outage |
| e834cec8 | `check.py --earlier` 0.2.0: all eight trials. `main` had no time for two kinds of fault | 98001 | 45 | 3,243 | 31,271 | 60 to 116 | none |
| 17197c64 | `trial --shape thousand`: 1,000 workers, eight kinds | 9802 | 8 | 210 | 3,206 | 120 to 276 | none; the worst extra wait was 10 s |

The eight kinds were `kill-busy-workers`, `freeze-10%-of-workers`, `kill-70%-of-workers`, `kill-driver`, `kill-etcd-leader`, `freeze-nats-server`, `old-disk` and `kill-everything`.
An earlier trial with 1,000 workers at d9d0c2d3 (seed 9604, eight kinds, 158 jobs), started by someone who has written fixes, held with a worst extra wait of 4 s.

At 398bc059, which has the program of 17197c64, the simulator ran **56,000 of the planned 100,000 seeds** from 16,000,000, in batches of 2,000. None failed.

## What was left out

- Time ran out for the sweep. `caches` and `pools` were stopped and not judged. Eleven trials had not begun: `hangs`, `imports`, `backlog`, `flips`, `mounts`, `copies`, `restores`, `regions`, `cores`, `0-impatient` and `1-tight`.
- `main` did not reach `port-taken` and `terminate-majority`. The hostile user was not run.
- The fixes of H88, M80 and M81 came after e834cec8, so of the runs on real nodes only the one with 1,000 workers had them.
- No run was aimed at the rare cases of the newest fixes: hundreds of elections without the store, a store that is moved back, an unreadable clock, or a heap in pieces. Their own pages say how they were attacked.

## The verdict for each promise

"Held" means that a judge looked for a breach, and found none. The README's known issues were not provoked again, and each still breaks its promise.

| Promises | Verdict |
|---|---|
| B1 to B5, B9, U1 to U3, 1 to 22, 27, 28 | held, for the faults that were reached |
| B8 | held for frozen workers; billions of labels not checked |
| 24, SEC2, SEC3, SEC6, API9 | held for the trial `requests` |
| 26, M3, M5 | held for imports whose source fails or changes, and for sets of tiles |
| 29, O3 | held for restarts, and for an upgrade from 0.2.0 under load; new certificates not checked |
| SEC8 | held for revocations |
| O1, O2, O4, O6, O7, O9 to O11 | held |
| O5 | held for control nodes; crashing workers not checked |
| API1, API2, API4 to API7, CLI1 | held |
| API3 | held for results |
| CLI2, CLI6 | held for downloads, `submit` and Python; R, QGIS and the page not checked |
| CLI3, CLI4 | held, apart from an outage of a whole five minutes and Ctrl-C, which were not checked |
| M1, M2, M8 to M11, M13 | held for what the loads ask, against SciPy, `verify` or `run` |
| B6, B7, 23, 25, SEC1, SEC4, SEC5, SEC7, O8, O12 to O16, API8, CLI5, M4, M6, M7, M12 | not checked. See [the third check](promise-check-3.md) and [the fifth](promise-check-5.md) |
