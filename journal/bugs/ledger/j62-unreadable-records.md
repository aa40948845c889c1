# J62: an admin could not remove an unreadable job, token, upload or item of the trash

Noticed by a developer, as a gap in [the fix of S3](../security/s3-corner-is-nan.md).

**How it showed.** We put such records into etcd by hand, since we know of no request that makes one. `trash purge` did not find them, and one is enough to stop the collection of garbage.

**Cause.** Only `maps delete` and `regions delete` looked among the records that do not read back.

**Fix.** An admin's `patchcensus trash purge ID` removes the other four kinds, as the record's error now says. For a token, the ID is the hash in its key.

**Test.** `test_j62_` in `tests/regressions/ledger/test_unreadable_records.py`, which fails without the fix.

**Cost.** A pending job that is removed in this way is unknown from then on. The files of such a record stay in the store.

**Left.** No command removes the nodes' own records, such as the clock. Those of ended jobs and closed uploads were [R71](r71-unreadable-ended-job.md).

**Attacked.** A tester gave unreadable records the ids of a sound result, of a map in the trash and of a pending job. It held: no purge harmed a sound item. While such a map is in the trash, the command cannot remove its unreadable namesake.
