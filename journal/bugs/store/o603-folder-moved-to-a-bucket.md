# O603: a store that was once a folder is taken for one of 0.2.0

Found by the second independent test of the operator's tools in 0.4.0. It is open.

**How it showed.** A map was deleted while the store was a folder. The store was copied to a bucket, with a take-over before or after that. `trash restore` then copied the map and gave it a new version.
Its cells were right. Without the take-over, the version stayed.

**Cause.** `is_within_reach` takes a bucket without a tripwire of the item's generation for a store of 0.2.0. But collectors lay tripwires only in buckets.

**Fix.** None was tried. A tripwire that is missing also guards against a paused node of 0.2.0, so a wrong change could lose a map, while this bug loses none.

**Test.** `test_o603_` in `tests/regressions/store/test_folder_moved_to_a_bucket.py`.

## Since 0.4.0

It is closed: nothing is restored as a copy now that [the guard against 0.2.0 has gone](../../old-programs.md).
