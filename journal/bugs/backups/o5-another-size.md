# O5: a take-over by a cluster of another size left two ledgers owning the store

Found by a tester of the operator's tools.

**How it showed.** After a restore from one control node to three, the former went on confirming jobs, and purged a live map. This was a hole in the fixes of C1 and C2.

**Cause.** Each ignored marks for another number of nodes, so neither saw the other's generation.

**Fix.** Such marks count as their highest for every node. A ledger that has lost the store no longer tidies the marks.

**Tests.** `test_o5_...` in `tests/regressions/backups/test_take_overs.py`.

**Cost.** None. A former node of 0.2.0 cannot be mended, and the manual says to stop it.
