# Copies that a bucket made were confirmed unread

Found by reading, after [S101](s101-damaged-pack-copied.md).

**How it showed.** On a bucket that spoils its copies, `trash restore` confirmed a damaged map, a head got a damaged spare, and a result got damaged polygons.

**Cause.** These three still used CopyObject, and then looked only at names.

**Fix.** An item that is restored as a copy is read as `store check` reads it. A bad copy is written again through the node. If the original is damaged, the restore names it and keeps no copy of it, so mending the original is enough. Spares and polygons are read back and compared with their originals.

**Test.** `test_a_bucket_that_spoils_its_copies_` and `test_a_damaged_map_is_restored_as_a_copy_` in `tests/regressions/requests/test_trash_terms.py`.

**Cost.** Such a restore reads the whole map once. On a bucket, a job with polygons makes two more GETs for each MiB of them.
