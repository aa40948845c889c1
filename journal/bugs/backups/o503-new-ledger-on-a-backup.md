# O503: empty disks founded a new ledger on a backup of the store

Found by the independent test of the operator's tools.

**How it showed.** The store came back from such a copy as in [O501](o501-backup-taken-for-0-2-0.md), and the control nodes started on empty disks before `ledger restore`. They served at once: acknowledged jobs were 404, and the revoked first token worked.

**Cause.** The marks are names that keep changing, so the copy had none. A store without marks passed for a new cluster's.

**Fix.** Claims and the note of a release are written after the first mark, and they last. On a store with one of those and no mark, every node waits, and says that the ledger must be restored too.

**Test.** `test_o503_` in `tests/regressions/backups/test_backups_of_a_running_store.py`.

**Cost.** None: it uses the listing that a start already makes.
