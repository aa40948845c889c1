# C17 and O2: after a restore, the trash offered what had been collected

Found by an outside reviewer of 0.2.0. A tester of backups and restores found the same for results (O2).

**How it showed.** A map or an expired result was collected after the backup. The restored ledger brought it back from the trash, and its files were missing.

**Cause.** The ledger's clock goes back with it, and nothing looked at the store. The review of the trash that came with [C5](c5-hold-after-take-over.md)
ran only in the collector's first round, which a client could beat, and it left out results.

**Fix.** Listing or restoring waits for that review (`control/garbage/trash_review.h`). On a ledger that was ever restored, a result is restored only if all its objects are there.

**Tests.** The three `test_c17_`.

**Cost.** After a restore, the first request for the trash takes a listing for each item, and gets 503 if that takes over 3 s. While the store is away the list is given
unreviewed, but nothing can be restored then.

**Second reader.** One read that hung in the review kept the trash closed after the store was well again (D5).
