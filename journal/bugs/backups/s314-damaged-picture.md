# S314: with three control nodes, one damaged picture keeps a map from being restored as a copy

Found by the independent test of the store's fixes.

**How it showed.** With one `.view` damaged, each `trash restore` for a minute got 503: "No majority of the control nodes agrees on whether the store has maps/NEW/NEW/". The picture was not named. With one control node, or a sound picture, the map was restored.

**Cause.** `verify_copy` removes the damaged copy, and `verify_copies` excuses a picture. But `prove_copy` then asks the other nodes, whose `check_stored` reads the map `with_pictures`.

**Test.** `test_s314_` in `tests/regressions/store/test_copy_with_a_damaged_picture.py`.

**Cost.** None, by [the page of the fix](s314-copy-without-a-picture.md).
