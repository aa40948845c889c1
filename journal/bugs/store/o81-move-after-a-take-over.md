# O81: a store that was moved in the same stop as a take-over was not checked

Found by a tester of the checks on a moved store.

**How it showed.** A restored ledger took over, and the store was then copied without a result. The cluster confirmed changes on the copy.

**Cause.** A take-over makes the ledger's records of the store void, and it did not note which store it had accepted.

**Fix.** Its object `void_GENERATION` now says so. Until the ledger has a record of its own, any other store is compared with the ledger.

**Test.** `test_o81_` in `tests/regressions/store/test_unseen_moves.py`, which fails without the fix.

**Cost.** That object is no longer empty. A node reads it at its first start after a take-over.
