# C21: `ledger backup` returned before its name was on the disk

Found by an outside reviewer of 0.2.0.

**How it showed.** strace showed no sync after the last rename. After a loss of power the name could have meant last
week's backup. No power was cut.

**Cause.** `save_snapshot` did not sync the folder. Nor did `ledger restore --from-disk` sync its copy, or
`make_private_folder` the folder above a new one.

**Fix.** All three sync. The backup also gets its permissions before it gets its name.

**Tests.** `test_a_backup_and_a_restored_ledger_are_synced_before_and_after_they_get_their_names`, and `test_c21_*`.

**Cost.** A few syncs in commands that are rare.

**Second reader.** Wrote one backup four times at once, by absolute, relative and linked paths. One private file was left, and it restored. No power was cut.
