# R71: an admin could not remove an unreadable record of an ended job or a closed upload

Left by the fix of [J62](j62-unreadable-records.md), and noticed by its developer.

**How it showed.** We put such records into etcd by hand. `trash purge` could not remove them.

**Cause.** It looked only among the records that every node mirrors.

**Fix.** An admin's `patchcensus trash purge ID` removes these too.

**Test.** `test_r71_` in `tests/regressions/ledger/test_unreadable_records.py`, which fails without the fix.

**Cost.** The job is unknown from then on. Its files stay in the store, and its few bytes in the lists of jobs and keys stay in the ledger.

**Attacked.** A tester removed the unreadable imports of a live map and of one in the trash. Both maps stayed whole, and the first was collected after its purge. An analyst was refused.
