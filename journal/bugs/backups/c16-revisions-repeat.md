# C16: after a restore, revisions repeated

Found by an outside reviewer of 0.2.0.

**How it showed.** A node that slept through a restore accepted a token that had been revoked since. A `DELETE` with an `if_revision` from before the restore removed a newer map.

**Cause.** A restored ledger counts on from its backup's revision, and a node's mirror noticed a restore only by a lower one.

**Fix.** Each answer of the ledger carries its [generation](c4-founding-identity.md), and the mirror is read afresh when that changes. Maps, sets of regions and receipts note the generation that wrote them,
and it is part of the revision that clients see. So a name that has not changed since the backup keeps its revision, and any other gets one that was never given out.

**Tests.** `MirrorTest.NothingIsKeptOfAnotherGeneration...`, `test_after_a_restore_only_the_names_that_changed_have_other_revisions` in `tests/cluster/test_foundings.py`, and the two cases of C16.

**Cost.** Three records have a new member. After a restore a revision has 16 digits, which still fit in a double.

**Second reader.** Over seven restores in a random order, no revision of a name meant two versions, and the command line worked with the long revisions. Tokens were not tried.
