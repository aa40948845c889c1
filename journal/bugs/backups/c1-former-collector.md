# C1: a former ledger deleted the maps and results of the ledger that took over

Found by an outside reviewer of 0.2.0.

**How it showed.** A site lost the store, and a backup took over elsewhere and ran a pending import again. When the first site got the store back, its
collector removed the new map as a losing attempt.

**Cause.** The collector never asked who owns the store. Only the supervisor of etcd did, up to 1.2 s late, and it did not stop a round that had begun.

**Fix.** A round begins with [a proof](../store/h1-copy-of-the-store.md). Each step of 32 removals then reads the marks again, after the listing that found
its objects, and removes nothing unless they name the generation in which the round began. Whatever a successor wrote is younger than its marks.

**Tests.** `test_c1_a_former_ledger_deletes_nothing_of_its_successor`. In a fifth of the simulator's runs, another ledger takes over at the end and repeats every job.

**Cost.** One listing for each step. A store that refuses even an empty stamp gives no proof. It is emptied all the same, if its stamps are not behind those of a majority's stores.

**Second reader.** A former ledger without the store was asked to delete and purge a map, slept through its successor's start, and then got the store back. It removed nothing.
