# C11 and K2: a job that was acknowledged while the store was away was lost to two old disks

Found by an outside reviewer of 0.2.0.

**How it showed.** With the store down, a job got 202. Two control nodes then came back on disks from before it, and the job gave 404, though the third disk had it.

**Cause.** A write that every member had was confirmed without waiting for its marks. While the store was away they never landed, so the old disks passed for current.

**Fix.** [A proof](../store/h1-copy-of-the-store.md) waits until the marks of a majority cover every answer that the node has had from the ledger.
Reads and heartbeats keep the short cut, so they go on without the store. A cancel, a revocation or a purge is made all the same, and gets 503 until it can be confirmed.
Marks are now empty objects, which most stores take even when full.

**Tests.** `test_c11_`, `test_k2_`, `test_while_the_store_is_away_changes_are_refused_and_the_rest_goes_on`, and `AChangeIsMarkedBeforeItIsConfirmedThoughEveryMemberHasIt`.

**Cost.** Changes are refused while the store is away. [H1](../store/h1-copy-of-the-store.md) has the times.

**Second reader.** With the same faults, a job that had been shown as done or cancelled went back to pending, since reads do not wait for the marks (G2). No acknowledged job was lost.
