# Items expired from the trash while they could not be restored

Found by the independent test of buckets and deployment, as a lead, and by reading.

**How it showed.** With a full ledger or a full share of it, `trash restore` got 429. It got 503 while the store was away or a copy of it was being checked, and 500 while `held` was damaged. The item's time ran on in each case.

**Cause.** The ledger's clock counted all running time, and a restore was charged like any new record.

**Fix.** A node that doubts its store, or does not hear from it, adds no time to the clock. A damaged `held` stops no restore. The clock cannot stand for a full ledger, since only expiries empty that. So restores go on there, 32 for each user and node in 20 minutes, and without limit near the end of an item's term. No limit at all would let a loop of deletes and restores fill the ledger with receipts.

**Test.** `test_no_time_passes_while_the_bucket_is_away` and `test_a_user_without_room_` in `tests/regressions/requests/test_trash_terms.py`.

**Cost.** Results, jobs and uploads also stay longer, by the length of each outage. Up to one step may pass at either end of it.
