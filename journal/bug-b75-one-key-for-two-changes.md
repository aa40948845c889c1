# B75: the key of an import was accepted for a delete

Found by a tester of the API.

**How it showed.** A `DELETE` of a map with the `Idempotency-Key` of its import got 204, where the API promises 409.

**Cause.** Jobs keep their keys under `retries/`, and changes of names under `receipts/`. Neither looked at the other.

**Fix.** Each commits only if the other has no such key. A repeat is looked for first, so a key that 0.2.0 took for both still answers both.

**Test.** `test_b75_` in `tests/regressions/test_late_trash_requests.py`.

**Cost.** One more condition in each of these transactions.

**Attacked.** A tester raced a job and a change of a name with one key through two nodes, 120 times. Exactly one was taken each time.
