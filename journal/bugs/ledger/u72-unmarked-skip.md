# U72: an old disk skipped to the same term as a node that was cut off, and jobs were lost

Found by a tester who attacked the fix of [O72](o72-forgotten-elections.md).

**How it showed.** As O72, but A first restarted while it was cut off from its peers. It skipped to term 452, and reached 456 with C. C's old disk later skipped to 452 too, and acknowledged jobs with B. A returned and won.

**Cause.** A skip began at the marks, and a node without a quorum writes none.

**Fix.** A node notes in the store the term that it skips to (`Witness::note_skip`), and each skip begins beyond the highest note. If the note fails, the skip is half as long, so that a later one passes it.

**Test.** `test_u72_` in `tests/regressions/ledger/test_unmarked_skips.py`, which fails without the fix. The tester's script lost nothing.

**Cost.** One more put at a start without a quorum, and one empty object in the store, which a node of 0.2.0 removes. Each such start of each node now uses up terms, where before all starts between two marks shared one skip.
A cold start of three nodes uses about 900, and a node that restarts thousands of times without a quorum wears the margin down, as O72's page describes, until the next restore or repair.

**Limits.** Two skips still meet if the store takes no writes at either start. Since [V70](v70-terms-that-nobody-noted.md), nothing is confirmed after such a skip.

**What failed.** The test's first form waited for B to serve beside A alone, and once did so in vain. A takes no entries, so the two are no quorum until C is back. They only seem one while A's log is the longer, which the test now ensures.
