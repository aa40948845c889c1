# H321: a series that was pending in the upgrade counts a saved legend's no-data

**Found by** the independent test of the later cluster fixes.

**How it showed.** 7bab56d9 accepts `density` or `morphology` on several maps, of which one has a saved legend with a code for no-data. After the upgrade the job ends as done, and its layers differ from those of the same request sent afresh. The same job on that map alone fails with a reason, as it should. A census of the series is right.

**Cause.** `check_takes_legend` in `earlier_jobs.cpp` passes any job with layers. As we read it, the earlier release put `map_legends` only into a census. So each layer's saved legend should be held against the request's `map_legends`, which `as_resolved` erases unread.

**Fix.** A layer whose saved legend matters must be named in the request's `map_legends`.

**Test.** `test_h321_` in `tests/regressions/upgrades/test_pending_series_in_an_upgrade.py`, with a control case.

**Cost.** Such a pending job must be submitted again. The check was not timed.
