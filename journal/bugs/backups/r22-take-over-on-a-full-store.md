# R22: a take-over on a full store failed after it had stopped the former ledger

Found by a tester of backups and restores.

**How it showed.** No ledger could then run, and so none could free any space.

**Cause.** Since [C5](c5-hold-after-take-over.md), the lists of what to keep were written only after the store had changed hands.

**Fix.** They are written before that too, so a full store fails the take-over while it is harmless.

**Test.** `test_r22_` in `tests/regressions/backups/test_unfinished_restores.py`.

**Cost.** A take-over lists the store twice.

**Second reader.** Let the store fill between the two listings. The take-over failed, and once there was room, `restore --from-disk` and `take-over` brought the cluster back.
