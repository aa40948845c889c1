# S413: a refusal that was cut off was not asked for again

Found by the independent test of the store's fixes.

**How it showed.** Behind a proxy that drops lengths, a 201 was lost and the following 409 was cut. `tokens create` failed, and left a token.

**Cause.** The client looked for a cut only in `application/json`.

**Fix.** It also does in `application/problem+json`.

**Test.** `test_s413_` in `tests/regressions/security/test_tokens_sent_twice.py`.

**Cost.** Such a refusal is parsed once more. Not timed.
