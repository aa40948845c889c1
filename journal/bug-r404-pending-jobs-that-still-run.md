# R404: pending jobs that run after an upgrade, although they would now be refused

Found by reading `control/admission/earlier_jobs.cpp`. Such a job gives what the earlier release would have given.

**Mended.** A job with `points` or `candidates` beside a named set is checked against that set. If the set was purged, it ran unchecked; it now fails.
The cost is that a sound job with buffers or candidates from a purged set fails too, since its record names the set in the same way.

**Open.** The earlier release stored shapes only as it had placed them.

- `candidates` beside `job:ID`. The check would need that job's record, which is not among those that a node holds in memory.
- Shapes without a CRS on maps in several. Equal coordinates on two maps would be a sign, but two nearly equal CRSs give those for sound shapes too.
- An edge of over 180 degrees on a map of a few hundred cells, or beyond 84 degrees of latitude. This one has not been run.

Failing every job of these forms would hit many sound ones, as in [H325](bug-h325-sound-jobs-fail-in-an-upgrade.md).

**Tests.** `tests/regressions/test_pending_without_its_names.py`, whose `test_r404_*` shows the first two.
