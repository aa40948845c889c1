# O601: without the store's marks, any disk passed for the best

Found by the independent test of the operator's tools.

**How it showed.** control-0 was down while a map, a job and a revocation were confirmed. The store then came back from a copy without marks, as in [O503](../backups/o503-new-ledger-on-a-backup.md).
`ledger restore --from-disk` on control-0 asked nothing, and the take-over replaced the two good disks. The map and the job were gone, and the revoked token worked.

**Cause.** `check_no_disk_is_better` took a store without marks for one that had never had a ledger.

**Fix.** It uses the rule of O503, and refuses. The operator picks a node that served until the end, and adds `--accept-loss`.

**Test.** `test_o601_` in `tests/regressions/backups/test_backups_of_a_running_store.py`.

**Cost.** On such a store, the best disk needs `--accept-loss` too.
