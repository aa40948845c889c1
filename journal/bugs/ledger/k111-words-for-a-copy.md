# K111: a refused copy of the store was blamed on the ledger, and a byte order mark was refused

Found by the work on `store check`, and shown by the independent test of admitted bugs.

**How it showed.** A node on an incomplete copy said that it "cannot reach a majority of the ledger". `accept-losses` refused line 1 of a list that had been saved with a byte order mark.

**Cause.** Such a node keeps itself from the ledger, and one sentence served for every failed poll. The mark was read as part of the first flaw.

**Fix.** The sentence names the store while the node refuses it. The mark is skipped.

**Test.** `test_k111_` in `tests/regressions/store/test_words_for_a_lost_pack.py`.

**Cost.** None.
