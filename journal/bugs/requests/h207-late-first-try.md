# H207: a retry got 404, and its first try then made a job

Found by the independent check of clients' records, where it showed once.

**How it showed.** A submission had no answer, its map was deleted, and the retry got 404. Once the name was filled again, the first try made a job that no client knew of.

**Cause.** A refusal only read the idempotency key. It left nothing that could stop a try which was still on its way.

**Fix.** Clients number the tries of one call in the header `Patchcensus-Try`. A refused retry commits a receipt under the call's id, unless the key has a job. Every try commits only if that receipt is absent.

| Not chosen | Why |
|---|---|
| Every refusal uses up the key | Programs may mend the cause and send the same key again. |
| Commit only while the connection is open | A partition or a proxy hides that the client has gone. |

**Cost.** One more condition in a submission, and a record of the user's share for each refused retry.

**What is left.** Without the header, a late try is the same bytes as a new submission, so no node can stop it. A 429 or a 503 stops nothing, since clients go on after those.
Nor does a refusal before admission, as of a malformed body or a revoked token, which the first try would meet too.

**Tests.** `tests/regressions/requests/test_refused_retries.py`.

**Still open: R308.** With the key alone, a try that arrives after the 404 gets 202 once the map exists. See `test_r308_*` in `tests/regressions/requests/test_tries_that_leave_something.py`.

We had every refusal bar the same request with the same key, and that test passed. But a program that mends the cause and asks again would then get 409.
In one fault trial, 4 of the 127 keys that got 404 were also accepted, and its judge counts a 409 there as a good request turned down. We undid it.
