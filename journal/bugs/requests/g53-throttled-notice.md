# G53: the collector removed a map although its notice had been throttled

Found by a tester of the fixes. It is a hole in the fix of [O53](../backups/o53-former-ledger-deletes.md).

**How it showed.** The bucket answered the notice with 503. A new ledger restored the map, and a late removal landed in it.

**Cause.** Any refusal was taken for a full store.

**Fix.** A bucket is emptied without a notice only if it says that it is full, or refuses stamps too. That left [Q53](../store/q53-every-write-throttled.md) and [R50](../backups/r50-failed-notice-in-a-folder.md).

**Test.** `test_g53_` in `tests/regressions/backups/test_former_collectors.py`.

**Cost.** Such a folder of the bucket waits for a later round.

**Attacked again.** A tester filled the bucket in three ways, and it was emptied. But one that throttled every write passed for full, and a restored map lost an object (Q53).
