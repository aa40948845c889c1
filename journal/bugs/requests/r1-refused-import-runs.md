# R1: an import that had been refused could still run

Found by the simulator, in one seed of 20,000, once it asked for free names.

**How it showed.** An import with `if_revision=0` got 409, and entered the ledger half a second later.

**Cause.** Its first write was held up, and the second found the name taken. We took that for proof that the first could never commit. But a delete made the name free again, and every free name has the same revision.

**Fix.** The write is also conditional on [the record of the name's last delete](c22-free-names.md).

**Test.** `TrashTest.ARefusedImportDoesNotCommitLateOnceItsNameIsFreeAgain`.

**Cost.** One more read of the ledger for such an import.
