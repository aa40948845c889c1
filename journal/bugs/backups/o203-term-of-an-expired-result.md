# O203: after a restore, an expired result got no new term in the trash

Found by the independent test of the operator's tools.

**How it showed.** Halfway through the new term, `trash restore JOB` gave 404, though the files were there.

**Cause.** The review of the trash prolonged only maps and sets.

**Fix.** It also rewrites each ended job whose result is expired, not yet due, and was found by the take-over. Computing the later time at each use would have spread the rule over the restore, the collector and the check.

**Test.** `test_o203_` in `tests/regressions/requests/test_time_in_the_trash.py`.

**Cost.** After a take-over, the trash answers 503 until every ended job has been read once, in pages of 1,024.
