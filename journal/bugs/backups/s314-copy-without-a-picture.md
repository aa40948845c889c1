# S314: with three control nodes, a damaged picture kept a map from being restored as a copy

Found by the independent test of the store's fixes.

**How it showed.** Each restore got 503, "No majority of the control nodes agrees".

**Cause.** [The check of copies](../store/copies-in-a-bucket.md) drops a damaged picture, but the other nodes were asked for the map with all its pictures.

**Fix.** They are asked for what the restoring node itself demands.

**Test.** `test_s314_` in `tests/regressions/store/test_copy_with_a_damaged_picture.py`.

**Cost.** None.
