# G52: a take-over that was broken off could not be repeated

Found by a tester of the fixes. It is a hole in the fix of [O51](o51-disk-from-before-a-take-over.md).

**How it showed.** The store failed just after the new marks. The repeat said that the disk was from before a take-over.

**Cause.** That take-over was its own.

**Fix.** If the restored ledger already has the store's generation, the disk is compared only with the former ledger's.

**Test.** `test_g52_` in `tests/regressions/backups/test_later_restores.py`.

**Cost.** None.
