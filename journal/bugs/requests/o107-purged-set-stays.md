# O107: a purged set could stay in the store for good

Found by the independent test of the operator's tools.

**How it showed.** A large set was purged while a job on it stayed pending for 18 minutes. Its objects stayed, and no record named them.

**Cause.** An upload that a job reads is left out of the collector's suspects. `forget_old_tombstones` took that to mean that its folder was gone.

**Fix.** No tombstone is forgotten while its folder is in use. Sets that were left behind earlier stay, as does every folder without a record.

**Test.** `TrashTest.APurgedSetKeepsItsTombstoneWhileAJobReadsIt`, which moves the clock. The 18 minutes were not repeated in real time.

**Cost.** None.
