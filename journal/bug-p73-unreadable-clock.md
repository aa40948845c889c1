# P73 (open): only a restore gets a cluster past an unreadable `live/clock`

Left by the fix of [J62](bug-j62-unreadable-records.md).

**How it shows.** Junk is put under that key with a control node's own certificate, and with a valid seal. Jobs still get 202, but never end. After a restart, `/readyz` says that the cluster is still being set up.
No request is known to write such a record, which holds one number.

**Cause.** Whatever is dated is conditional on the clock's revision, and a node takes that only from a record that it can read. No command removes this record.

**The way out.** Restore a backup from before the damage, and take over. That was tried, and jobs ran again. As with any restore, later changes are not in the ledger.

**Why it is open.** Removing the record, as for the others, is not safe. The clock would start again from 0, so that what was purged or has expired would be offered in the trash again, perhaps half removed.
A fix must work out a safe reading from all dated records. None was tried.

**Test.** `test_p73_` in `tests/regressions/test_unreadable_records.py`.
