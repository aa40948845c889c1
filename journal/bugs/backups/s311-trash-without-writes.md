# S311: an item expires from the trash, and is collected, while a bucket that takes no writes lets nobody restore it

Found by the independent test of the store's fixes.

**How it showed.** With a term of 25 s, a map was deleted and the bucket then answered 503 to writes for 30 s, while reads went on. Five restores in that time got 503, and the time ran down. Afterwards the restore gave 404 and the map's objects were gone. A full bucket (QuotaExceeded) did the same, and the time also runs with AccessDenied for writes. If reads fail too, the time stands.

**Cause.** `could_restore` in `Collector::on_poll` looks at `doubt()` and `store_silence()`. A store that refuses only writes gives no proof, but is neither in doubt nor silent. A full store may need its clock to be emptied, so the test leaves that case out; there a restore should take effect in spite of its 503, or the sentence is untrue.

**Test.** `test_s311_` in `tests/regressions/requests/test_trash_on_a_store_without_writes.py`.

**Cost.** A store too full for an empty object no longer empties itself. See [the fix](../requests/s311-store-without-writes.md).
