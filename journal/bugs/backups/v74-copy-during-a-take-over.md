# V74: a node whose store turns into a copy can show an end after a take-over

What remains of [O76](o76-end-after-the-take-over.md). Its developer named the limit, and a tester reproduced it.

**How it shows.** An import's last read of its map is slow. Meanwhile its control node's store is swapped for a fresh copy, and another ledger takes over the real one, whose listings are slow for the other two nodes.
That node shows the import as `done`, though `take-over` has returned and the new ledger is from before the job. Without the swap, it does not.

**Cause.** The last look before an end is shown writes no stamp, so a copy from after the last proof passes it.

**Fix.** A round of a proof follows that look (`Prover::mark`). If the look was at a copy, the round's stamp goes there too, and the other nodes miss it.

**Test.** `test_v74_` in `tests/regressions/requests/test_late_ends.py`, which fails without the fix.

**Cost.** One more stamp and one more round among the control nodes before an end or a new map is shown, which all that end together share, and about one a second while the ledger changes. The time was not measured.
So a new end is shown only once most control nodes reach the store and each other.

**Attacked** by a tester, who got past it with a slow answer to the put of a stamp ([O82](../store/o82-look-after-the-stamp.md)). The case of this page held.
