# R307: a lost answer left a second token

What remained of [D3](../requests/d3-leaked-tokens.md), found by a review of the open leads.

**How it showed.** The line dropped the 201. `tokens create` asked again and succeeded, and the list had two tokens.

**Cause.** The node could not tell a repeat from a new request.

**Fix.** `POST /v1/tokens` takes an `Idempotency-Key`, with the receipts that changes of names have. The token's id follows from the user and the key, so a repeat gets a 409 that names it.
The command revokes that token, and asks with a new key, for five tokens at most. A first try that arrives late finds the receipt.

**What was rejected.** A secret derived from the key could be shown again, but would then be only as secret as what it is derived from. If a repeat replaced the token, a late first try would revoke the one that was shown.

**Tests.** `test_r307_` in `tests/regressions/requests/test_tries_that_leave_something.py` and `test_tokens_sent_twice.py`.

**Cost.** A receipt and one more read of the ledger for each token, not timed. A client that sent one key for several tokens now gets 409.

**What is left.** If no node answers at all any more, the command fails, and cannot revoke what its last try made.
