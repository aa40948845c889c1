# B75: the key of an import was accepted for a delete

Found by a tester of the API.

**How it showed.** A `DELETE` of a map with the `Idempotency-Key` of its import got 204, where the API promises 409.

**Cause.** Jobs keep their keys under `retries/`, and changes of names under `receipts/`. Neither looked at the other.

**What failed.** We let each commit only if the other had no such key, and that held in 120 races. But it broke clients that work with 0.2.0: the reviewer's case of [C18](c18-many-legends.md)
sends one key with an import and with its legend, and got 409 for good. The old bug loses nothing and gives no wrong number, so we undid the fix.

**Fix.** That change is back, since the API always said 409 and [old clients are no longer served](../../upgrades.md). A key that an earlier release took for both still repeats both. It costs one more condition in a transaction with a key.

**Test.** `test_b75_` in `tests/regressions/requests/test_late_trash_requests.py`.

**Attacked** by a tester after the undoing. With one key for an import and a delete, each was made once, and repeating the delete spared a later map of that name. That key got 409 for a second job and for a second change.
