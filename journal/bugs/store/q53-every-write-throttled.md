# Q53: a bucket that throttled every write was taken for full

Found by a tester of the fixes. It is a hole in the fix of [G53](../requests/g53-throttled-notice.md).

**How it showed.** Every put got 503. The collector removed without a notice, and a map that a new ledger had restored lost an object.

**Cause.** Any refused stamp was taken for a sign of a full bucket.

**Fix.** A notice that gets 429 or 503 is never passed over. Other failures still are while stamps fail too ([R51](../backups/r51-full-store-without-notice.md)).

**Test.** `test_q53_` in `tests/regressions/backups/test_former_collectors.py`.

**Cost.** A bucket that answers 503 when it is full must be given room by hand.

**Attacked.** A tester ran the first case again, and it held. A bucket that was full in three ways was still emptied.
