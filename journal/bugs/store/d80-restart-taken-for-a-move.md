# D80: nodes with endpoints of their own took a restart for a move

Found by a tester. The first fix of [O80](o80-store-moved-back.md) caused it, so no release has it.

**How it showed.** Three control nodes reached one bucket at three endpoints, and one object was lost. After a rolling restart, two of them refused all changes for an incomplete copy.

**Cause.** Each new process's record of "another" store counted as a move.

**Fix.** Only a node that had to compare its store notes a move.

**Test.** `test_d80_` in `tests/regressions/store/test_unseen_moves.py`, which its finder saw fail without the fix.

**Cost.** One more record in the ledger. A node's first start at an endpoint of its own still counts as a move, until each of the others has written again.

**Attacked** by a tester: the case that showed it now passes. Its fix has the hole D84, which [O80's page](o80-store-moved-back.md) describes.
