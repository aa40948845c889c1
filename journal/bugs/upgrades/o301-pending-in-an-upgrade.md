# O301: a job that was pending in the upgrade ends as done with a wrong number

**Found by** the independent test of the operator's tools.

**How it showed.** Jobs that 0.3.0 or 7bab56d9 had accepted, and that the new release ran, differ from the same requests sent afterwards. `density`, `morphology` and `focal` counted the no-data of a saved legend: 21,600 cells in place of 17,208. From 7bab56d9, so did a mask and zones. A window or a grid in cells on two maps of different grids was done, though a fresh one is refused. With a legend that has no such code, the pending job equals a fresh one.

**Cause.** As the tester read it, these rules and refusals apply only at admission (`resolve.cpp`, `placer.cpp`). `EarlierRecords` corrects nothing of a pending job but its window's axes. Such a job should be admitted again, or fail with a reason. The changelog tells users to repeat stored results, but these are computed after the upgrade.

**Fix.** A job's record says which format admitted it. One without that is judged again before each attempt (`admission/earlier_jobs.h`), by the checks of codes and places that admission has. It fails with their reason, or if a saved legend would now leave out cells that it counts.
We did not rewrite such a request, since a long one is in the store, and zones are already placed. Failing every earlier job would have been simpler, but nearly all of them are sound.

**Test.** `test_o301_` in `tests/regressions/upgrades/test_pending_in_an_upgrade.py`.

**Cost.** A job's record has a new field. An earlier release's pending job repeats those checks before each attempt, which was not timed, and one that fails them must be submitted again.

## Since 0.4.0

The code that this page describes has gone: [a running cluster now upgrades only from 0.4.0](../../old-programs.md).
