# V73 (open): a former collector can destroy an archived item that was restored

What remains of [R51](bug-r51-full-store-without-notice.md) since [G70](bug-g70-archived-head.md). Its developer named the limit, and a tester reproduced it.

**How it shows.** A set of regions is purged on a full bucket, and the removal of its GeoJSON is slow. A ledger from before the purge takes over, and restores the set while that object is archived. The restore is confirmed, and then the removal lands.
A job with that set gets 500, which names the object. R51's test has the same steps without the archive, and passes. Maps and results were not tried.

**Cause.** An archived object cannot be copied, so it gets no spare, and a full bucket has taken no notice of the removal.

**What was tried.** R51's fix first refused such a restore. That was G70: after any take-over, every archived item would expire unless it was fetched back in time. Nothing else was tried.

**Test.** `test_v73_` in `tests/regressions/test_former_collectors.py`, which is expected to fail. It would accept a refusal.
