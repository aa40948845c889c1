# V73: a former collector can destroy an archived item that was restored

What remains of [R51](r51-full-store-without-notice.md) since [G70](../requests/g70-archived-head.md). Its developer named the limit, and a tester reproduced it.

**How it shows.** A set of regions is purged on a full bucket, and the removal of its GeoJSON is slow. A ledger from before the purge takes over, and restores the set while that object is archived. The restore is confirmed, and then the removal lands.
A job with that set gets 500, which names the object. R51's test has the same steps without the archive, and passes. Maps and results were not tried.

**Cause.** An archived object cannot be copied, so it gets no spare, and a full bucket has taken no notice of the removal.

**Fix.** A full bucket still takes a removal. So while there is room, a collector lays a *tripwire* of two empty objects, and it removes one of them before it empties a folder without a notice (`control/garbage/tripwire.h`).
The new ledger refuses to restore an archived item only if it finds that broken, or finds none of the ledger that deleted the item. That is so for one of 0.2.0, and for one whose collector never had room. The 409 says to fetch the object back first.

**Test.** `test_v73_` in `tests/regressions/backups/test_former_collectors.py`, which fails without the fix. G70's test is the other side: with a whole tripwire, the item is restored. `test_spare_heads.py` has the case of a missing one, which the first fix let pass.

**Cost.** Two objects under `ledger/tripwires/` for each generation, and one listing in each round of the collector, on buckets only. A tripwire does not say which folder was meant.
So after a full bucket and then a take-over, every archived item from the former ledger's trash must be fetched back before it expires. So must those of a ledger of 0.2.0.

**Limits.** A collector of 0.2.0 gives no notice at all, which is [V82](v82-former-collector-of-0-2-0.md).

**What failed.** R51's fix first refused every such restore, which was G70. The first tripwire was looked for in each generation in turn. But generations are times in milliseconds, so the restore hung, which G70's test showed.
The simulator's judge allowed no removal under `ledger/` but a stamp's, so 7 of 10,000 seeds failed when a tripwire was broken. It was then made to allow any removal of `intact_`, which was too loose.
Now it allows one only after a notice of that generation was refused ([the check](../../changed-tests.md)).

**Attacked** by a tester, with a map and a set on one and on three control nodes, and with a set after a second take-over. Each archived item got 409, and was whole once it had been fetched back and restored.
The restore of an archived result gets 503 instead, after any take-over (O83).
