# O604: O602 came back if the take-over needed a second try

Found by the independent test of the operator's tools.

**How it showed.** As [O602](o602-backup-of-a-store-of-0.3.0.md), if `ledger take-over` was killed in its last second and run again.

**Cause.** The first try wrote its marks, and the note of its release only later. The second saw marks without a note or stamps, as in a store of 0.2.0.

**Fix.** On a store that has lost its marks, the take-over writes that note first.

**Test.** `test_o604_` in `tests/regressions/backups/test_backups_of_a_running_store.py`.

**Cost.** One more write in such a take-over.
