# S311: items expired from the trash while a bucket took no writes

Found by the independent test of the store's fixes.

**How it showed.** Reads worked, each restore got 503, and afterwards the map was gone.

**Cause.** [The first fix](../backups/trash-that-cannot-be-restored.md) stopped the clock only for a store that is in doubt or silent.

**Fix.** The clock stands unless the node's last proof succeeded, which is what a restore needs. Letting a restore commit without proof would not do after a take-over, when it must write a spare.

**Test.** `test_s311_` in `tests/regressions/requests/test_trash_on_a_store_without_writes.py`.

**Cost.** A store too full for an empty object no longer empties itself as results expire. What was due already still goes, and so does what is purged.

**What is left.** A node at rest learns that writes fail only at its next proof, which any try to restore brings about.

**Why a full store's clock stands too.** Only the end of a term in the trash frees room, and nothing can be restored from a store that gives no proof. So a clock that ran there would destroy just what this fix protects.
Room that waits for a purge is the smaller harm.
