# P73: only a restore got a cluster past an unreadable `live/clock`

Left by the fix of [J62](j62-unreadable-records.md).

**How it showed.** Junk was put under that key with a control node's own certificate, and with a valid seal. Jobs still got 202, but never ended. After a restart, `/readyz` said that the cluster was still being set up.
No request is known to write such a record, which holds one number.

**Cause.** Whatever is dated is conditional on the clock's revision, and a node takes that only from a record that it can read.

**Fix.** Each reading is also written to the key `spare-clock`, in the same transaction. A node that cannot read the clock puts the spare back, and logs that. No admin is needed.
If the spare is unreadable too, or only 0.2.0 has run on that ledger, the way out is still to restore a backup.

**Test.** `test_p73_` in `tests/regressions/ledger/test_unreadable_records.py`, which fails without the fix.

**Cost.** One more small key in each step of the clock.

**Not chosen.** Removing the record, or working out a reading from the dated records. The clock could then go back, and the trash would offer what is half removed.

**Attacked** by a tester, who put junk under the clock seven times and under the spare once, on three nodes, with a job submitted just before and three cold starts. The clock never went back, and every job ended.

**The changed test** was checked by a tester, and is stricter: no admin acts, the clock must not go back, and a restart is covered.
