# C29: the repeat of a successful `PUT` of regions could get 429

Suspected by an outside reviewer of 0.2.0, and then reproduced.

**How it showed.** Once the user's share of the ledger was full, the same key and polygons were refused, though the set had been stored.

**Cause.** The request opened an upload before it looked for its receipt.

**Fix.** If it gets no upload, it looks for the receipt before it refuses.

**Test.** `test_c29_a_repeated_put_of_regions_succeeds_when_nothing_new_is_taken`. The fix costs such a refusal one read of the ledger.

**Second reader.** A repeat on each node, after a delete and with the trash full, got its first revision and stored no set.
