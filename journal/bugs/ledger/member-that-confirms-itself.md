# A member could confirm its own answer

Found by reading, as a lead: the ledger's reads and writes did not look at who answered.

**How it showed.** Only in a unit test. Two hosts' names led to one member that had missed a write, and its answer passed for a majority's. It takes a stale name and a damaged member at once.

**Cause.** The cross-check counted addresses.

**Fix.** Behind names it counts the members' ids. Refusing every answer from an unexpected member would stop a cluster in which two names are merely exchanged.

Another cluster cannot answer at all, nor pass `is_running`, since both sides demand a certificate derived from this cluster's key. Within a cluster, `is_running` may still take one member for another. No vote is counted by it.

**Test.** `CrossChecked.AMemberToWhichTwoNamesLeadDoesNotConfirmItself`.

**Cost.** No further call while the names are right. A node whose names reach no true majority answers 503.
