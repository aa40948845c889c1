# W12: with a shared cache, an import waits for its indexes (open)

Suspected by an outside reviewer of 0.2.0.

**How it shows.** Under `cluster up`, an import takes longer than it does without a cache. Promise 21 says that it does not wait for indexes.

**Cause.** `store_pack` builds each fold while it has the cells. A cache that is full or lost still holds nothing up.

**Not mended.** `Import::destination` could leave `cache` empty, and the loaders would build the folds. But a local cluster's maps would then be cold just after their import, and there was no time to check what relies on that.

**Test.** `test_w12_` in `tests/regressions/test_hangs.py`, which is expected to fail.
