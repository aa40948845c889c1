# S412: the receipts of tokens could fill the ledger

Found by the independent test of the store's fixes. [The fix of R307](r307-token-whose-answer-is-lost.md) caused it.

**How it showed.** An admin who made and revoked thousands of tokens filled her own share, and then a small ledger.

**Cause.** Each token left a receipt for `job_expiry_seconds`, and nothing limited those.

**Fix.** A token gets a receipt only while over half of its maker's share is free. A refusal instead would keep an admin with many jobs from replacing a leaked token.

**Test.** `test_s412_` in `tests/regressions/security/test_tokens_sent_twice.py`.

**Cost.** Past that half, only the token's id finds a repeat. So one that races with the first try, or comes after a revocation, makes another token. Receipts can still take half of the share.
