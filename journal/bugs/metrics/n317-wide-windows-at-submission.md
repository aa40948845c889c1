# N317: a cluster accepts a moving window that is too wide for the projection, and the job then fails

Found by the independent test of the fixes to sizes and codes.

**How it showed.** On a polar map, `focal --metric shdi --side 101` is bad input for `run`, and for `submit` with a `--window`. Without one, `submit` made a job, which failed with that message. Python raised `JobFailed` in place of `BadInput`.

**Cause.** `check_distortion` passes on a ledger's record, which has no CRS. Nothing makes admission read the manifest for a focal job on the whole map.

**Fix.** A cluster reads a distorted map's manifest before it accepts a focal job on it.

**Test.** `test_n317_*` in `tests/regressions/metrics/test_wide_windows_at_submission.py`.

**Cost.** Such a submission waits for one read of the store, unless the node remembers that manifest. That was not timed.
