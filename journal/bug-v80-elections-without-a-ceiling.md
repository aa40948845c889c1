# V80 (open): on a full store, or with worn skips, an old disk can lose jobs to forgotten elections

What remains of [V70](bug-v70-terms-that-nobody-noted.md), named and reproduced by its developer.

**How it shows.** Two members hold more elections than a skip passes, and none is marked. One returns on a disk from before those, and confirms a job with the third, in an earlier term than the other's log. V70's page tells how that ends.
It takes some 450 elections while the store says that it is too full for an empty object. Or it takes fewer than 40 in any outage, after some 4,800 starts without a quorum since the last restore or repair.

**Cause.** V70's ceiling is lifted in both cases. Only a running ledger can empty a full store. And with short skips, a few elections would stop the ledger.

**What was weighed.** No code was written for these.

- Keeping the ceiling on a full store ends the first case, but then only an operator can make room.
- A full store takes a removal, which could stand for a much longer skip. That is a wider margin and no bound, and it wears the terms down faster.
- Removing the absent members after each start without a quorum is a bound. But two good disks would then no longer be enough to carry on.
- A new generation would renew worn skips, but the other nodes would have to rejoin it.

**Test.** `test_v80_a_skip_` in `tests/regressions/test_unnoted_terms.py`, which is expected to fail in both cases. It compares the terms, and does not wait for the loss. Its control shows that a ledger on a full store goes on.
