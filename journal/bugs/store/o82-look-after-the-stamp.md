# O82: a round of a proof passed an end that was later than its stamp

What remained of [V74](../backups/v74-copy-during-a-take-over.md). Its developer named the limit, and a tester reproduced it.

**How it showed.** As V74, but a round's stamp had reached the real bucket, and the answer was slow while the node's store was swapped for a copy. The node showed an import as `done` after a take-over, and the new ledger did not know it.

**Cause.** A round looked at the marks after its stamp, and counted all that they covered. Those marks had gone to the copy.

**Fix.** A round counts only what had been looked at before it began. Its own look counts in the next round, unless the store takes no stamp.

**Test.** `test_o82_` in `tests/regressions/requests/test_late_ends.py`, which fails without the fix.

**Cost.** An end is no longer shown sooner when a round happens to be under way. The time was not measured.
