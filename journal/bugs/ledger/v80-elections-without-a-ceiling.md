# V80: on a full store, or with worn skips, an old disk could lose jobs to forgotten elections

Left by the first fix of [V70](v70-terms-that-nobody-noted.md), and reproduced by its developer.

**How it showed.** Two members held more elections than a skip passes, and none was marked. One returned on a disk from before those, and confirmed a job with the third, in an earlier term than the other's log.
That took some 450 elections while the store was too full for an empty object, or fewer than 40 after some 4,800 starts without a quorum.

**Cause.** V70's ceiling was lifted in both cases, so that a full store could always be emptied, and a few elections would not stop the ledger.

**Fix.** The ceiling always holds, since a loss is worse than a wait. A skip is never shorter than 40 terms, and none is noted in the last hundredth of a generation.

**Tests.** `test_v80_` in `tests/regressions/requests/test_unnoted_terms.py`. Both cases of the first fail without the fix. The other two follow the ways out below.

**Cost.** Two rare waits need an operator, and each says what to do.

- After 336 elections on a store that takes no empty object, the ledger waits, and so cannot empty that store. The operator must make room for one. With the shortest skips, 30 elections are enough.
- After some 9,000 starts without a quorum, changes are refused until a restore from disk and a take-over, which begin a new generation.

**What was rejected.** A full store takes a removal, which could stand for a much longer skip, but that is a wider margin and no bound.
Removing the absent members after each start without a quorum is a bound, but two good disks would then no longer be enough to carry on.

**Attacked** by a tester, with 16 more of V70's random rounds on three nodes, which healed within 6 s each. D81 showed with this fix too.
The tests now pause between elections, and the control in which a ledger went on with a full store is gone. That is the cost above.
