# C22 and H3: a request for a free name undid a later delete

Found by two outside reviewers of 0.2.0.

**How it showed.** An import with `if_revision=0` was pending while its name was filled and deleted again, and then succeeded. So did a `regions add` that a paused node read late.

**Cause.** Every free name has the revision 0, so it was the one revision that came back.

**Fix.** Each delete leaves a record under `freed/` (`control/freed_names.h`). An import for a free name fails if that record is younger than the job. The lists of maps and regions
have a revision of their own, which the command line, Python and the page send as `free_since`.

A bare 0 that arrives late cannot be told from a fresh request to use a deleted name again, since the two are the same bytes. So other clients must send `free_since` too
(but see [D52](../upgrades/d52-abandoned-request.md) and [D53](d53-request-held-by-a-proxy.md)).
The trash could not serve as the record: an item leaves it when it is purged, or restored under another name.

**Tests.** `test_c22_`, and the three `test_h3_`. The simulator now deletes and restores the map around imports that need a free name.

**Cost.** A read of the ledger for each set of regions and at each import's end, and a record for each delete, kept for `job_expiry_seconds`. A delete without a key now
takes a receipt from its user's share too.

**What failed.** During an upgrade, a node of 0.2.0 refused `free_since` as bad input (P5, found by a check of the promises). The command line, and so Python and R, now send the change again
without it. The page does not, so there an import may need a second try during an upgrade. The test is `test_p5_`.

**Second reader.** A late import for a free name was refused after the ledger had been founded anew for other ports, and a fresh one succeeded.
