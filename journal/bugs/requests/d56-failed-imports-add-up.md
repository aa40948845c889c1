# D56: failed imports added up past their owner's quota

Noticed by the second reader of [S20](../security/s20-import-past-the-quota.md).

**How it showed.** Each import was stopped at twice `max_map_bytes_per_user`, and the next began at once. What they had written stayed until the collector came.

**Cause.** Nobody counted it.

**Fix.** Each node measures the folder of an import that has failed or was cancelled. While a user's hold over four times that quota, their next import waits, and says why.
So one failure does not hold up the next try. What a take-over keeps from the collector does not count.

**Test.** `test_d56_` in `tests/regressions/security/test_hostile_maps.py`.

**Cost.** That wait takes up to three rounds of the collector, and counts towards the job's deadline. Each node reads the record of each map's import once. Imports that have already begun go on.

**Attacked.** A tester queued ten imports that fail, on one node and on three. The wait ended without a restart, and nothing was left. Those that had begun took the store to 116 MiB with a quota of 10.
