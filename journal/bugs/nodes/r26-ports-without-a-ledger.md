# R26: `cluster up` kept new ports although it could not move the ledger

Found by a tester of backups and restores.

**How it showed.** All three peer ports were taken while the best disks were away. With the disks back, no quorum formed.

**Cause.** The new ports were written to the files, but the members still knew only the old ones.

**Fix.** If no disk is fit to go on from, `up` fails before it writes anything, and says what to do.

**Test.** `test_r26_` in `tests/regressions/backups/test_unfinished_restores.py`. The fix cost nothing.

**Second reader.** With the ports still taken, restoring a backup works as the message says. So does `up` with one disk lost and one port taken.
