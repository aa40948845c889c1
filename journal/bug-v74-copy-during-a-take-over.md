# V74 (open): a node whose store turns into a copy can show an end after a take-over

What remains of [O76](bug-o76-end-after-the-take-over.md). Its developer named the limit, and a tester reproduced it.

**How it shows.** An import's last read of its map is slow. Meanwhile its control node's store is swapped for a fresh copy, and another ledger takes over the real one, whose listings are slow for the other two nodes.
That node shows the import as `done`, though `take-over` has returned and the new ledger is from before the job. Without the swap, it does not.

**Cause.** The last look before an end is shown writes no stamp, so a copy from after the last proof passes it.

**What was tried.** No fix, for lack of time. A whole proof in place of that look should end it, at the cost of one more stamp and one more round among the control nodes before each end is shown.

**Test.** `test_v74_` in `tests/regressions/test_late_ends.py`, which is expected to fail.
