# O83: after a take-over, an archived result could not be restored

Found by a tester. The fix of [G70](../requests/g70-archived-head.md) covered only maps and sets.

**How it showed.** The restore got 503, "check the access key", while the result's time in the trash ran.

**Cause.** On a ledger that was ever taken over, a restore first reads the result's head, to see that its parts are there.

**Fix.** An archived head is not asked for its parts. It is there, and a collector removes the head first. The checks for a notice of removal and for a broken tripwire still apply.

**Test.** `test_o83_` in `tests/regressions/store/test_spare_heads.py`, which fails without the fix.

**Cost.** If such a result has lost a part in another way, that shows when it is read, and not at the restore.
