# C28: a late purge gave up a map that had been restored and deleted again

Suspected by an outside reviewer of 0.2.0, and then reproduced.

**How it showed.** A purge got no answer. The map was restored, and later deleted again. The purge then arrived and destroyed it. A late restore undid the second delete in the same way.

**Cause.** A map has the same id each time that it is in the trash, and these two requests took no revision.

**Fix.** Each item has the revision of its delete. Both requests take it as `if_revision`, and the command line sends it.

**Test.** `test_c28_a_late_request_spares_an_item_that_was_deleted_again`.

**Cost.** `trash purge` and `trash restore` list the trash first.

**Second reader.** A late purge and a late restore both got 409, with a revision from before the ledger was founded anew for other ports.
