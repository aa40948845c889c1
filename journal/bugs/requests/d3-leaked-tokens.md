# D3: a refused `tokens create` left several tokens

Found by a tester of the fixes.

**How it showed.** Nobody had their secrets, but they stood in the list. The proof of the store (H1) caused this.

**Cause.** The token was entered, the proof failed, and the client sent the request again.

**Fix.** As for [D2](d2-leaked-uploads.md), the proof also comes first.

**Tests.** `test_d3_...` in `tests/regressions/store/test_slow_proofs.py`.

**Cost.** One more proof for each token.

**Second reader.** Neither a frozen node with a slow store, nor a store that refused 60% of writes, left a second token.

A lost answer could still leave one, which was [R307](../security/r307-token-whose-answer-is-lost.md).
