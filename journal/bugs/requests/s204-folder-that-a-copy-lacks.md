# S204: an item of the trash whose whole folder a copy lacked was given up in silence

Found by the independent test of the store's fixes.

**How it showed.** After a restore onto a store without the one object of a deleted set, `store check` said "Nothing is lost". With the object back, the set could not be restored.

**Cause.** The review of the trash took an empty folder for a collected one. A collector's notice lies in the folder, and goes with it.

**Fix.** A collector also leaves a note under `ledger/collected/`, and an empty folder counts as collected only with one. Later removals delete notes that are older than any backup that can be whole. Calling every empty folder a loss would need no note, but then nearly each restore of a nightly backup would name losses. A single mark of how far the clock had come would not cover purges.

**Test.** `test_s204_`, and `test_a_collected_item_is_told_from_one_that_a_copy_lacks` in `tests/regressions/requests/test_trash_terms.py`.

**Cost.** One empty object for each collected map, set, [result or long request](../backups/s312-collected-since-a-backup.md), for some nine days at least. Earlier releases and full stores leave none, so what they collected after the backup is named as lost until it is purged.
