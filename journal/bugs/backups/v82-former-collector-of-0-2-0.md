# V82: a former collector of 0.2.0 can destroy an item that its successor restores

What remains of [V73](v73-archived-head-without-a-spare.md) and [R51](r51-full-store-without-notice.md). It was found by reading, and not run with 0.2.0 itself.

**How it shows.** A ledger of 0.2.0 purges a map, and its first removal is slow. A newer version takes over with a backup from before the purge, and restores the map. The removal then lands, and jobs on that map fail and name the object.

**Cause.** That version writes no notice of a removal, and does not begin with the folder's head, so a spare of the head does not help.

**What was tried.** An archived head is now refused if the former ledger laid no tripwire (V73). For the rest, the store looks the same whether or not a removal is on its way.
The new ledger could only refuse every item in the trash of 0.2.0, against promise 28, or copy each one whole to another folder. No code was written for that.

**Fix.** A take-over from another release [first watches the store for a minute](../../upgrades.md#taking-over), and refuses at any sign of life. A removal that lands meanwhile is seen by the review of the trash.

**Limits.** A collector of 0.2.0 that is paused for that whole minute, or a removal that takes longer, is still missed. That is [V85](v85-paused-collector-of-0-2-0.md).

**Test.** The two `test_v82_` in `tests/regressions/upgrades/test_releases.py`. The test itself makes the late removal, 50 s after the former ledger has ended.

**Cost.** A take-over from another release takes a minute longer.
