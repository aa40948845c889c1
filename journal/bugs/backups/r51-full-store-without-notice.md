# R51: a former collector on a full store could destroy what its successor had restored

Left by the fix of [O53](o53-former-ledger-deletes.md), and noticed by its developer.

**How it showed.** A full bucket refused the notice, and the collector was paused in its first removal. A new ledger then restored that map from its trash, and the removal landed in it.

**Cause.** A full store must be emptied even without a notice, and no look at its owner can stop a removal that has been sent.

**Fix.** The collector removes a folder's head first: the manifest, the result's head or the GeoJSON. Only once that is done does it look at the owner again, and remove the rest.
So if a new ledger still finds the head, nothing else can go. It copies the head to a *spare* before it restores the item, and readers use the spare if the head is missing (`control/whole.h`).

**Test.** `test_r51_` in `tests/regressions/backups/test_former_collectors.py`, for a map, a set of regions and a result. Each fails without the fix.
The first test demanded a 404, which no ledger can give without a notice. This one lets the removal land, and then demands a whole result.

**Cost.** One more listing for each dead folder, and for each object that is found missing. After a take-over, restoring an earlier item takes a copy of its head, and so needs room for it.

**What failed.** A marker whose removal serves as the notice was weighed, but folders of 0.2.0 have none. Room that is kept for notices is no help in a bucket that is far over its quota.

**Attacked.** A tester removed the heads of a restored map and set, moved the store, took it over again and purged them. The spares held, and were collected. Two needless refusals were found: [G70](../requests/g70-archived-head.md) and [G71](g71-new-result-on-a-full-store.md).
That tester also checked the replaced test. The first one prescribed a remedy and never looked at the map. The new one is stricter, and its three cases fail on the earlier code.
