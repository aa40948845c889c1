# S102: a side file that seemed absent for a moment was left out for good

Found by the independent test of buckets.

**How it showed.** One 404 for an `.aux.xml` made land of a map's no-data.

**Cause.** Only files that had been found were looked at again at the end.

**Fix.** Each absent side file and chunk is asked for again before a result or a map is shown.

**Tests.** `test_s102_*`, and tests/regressions/reading/test_absent_side_files.py.

**Cost.** One more request for each. A side file that a viewer writes during a job now fails the job, as it did in a folder of tiles.
