# H203: on a full store, one restore made `maps` and `maps delete` fail

Found by the independent test of the cluster under faults.

**How it showed.** After a `trash restore` that got 503 but committed, no map could be listed or deleted, so the store stayed full.

**Cause.** The list waits until the store has marked the newest name, and a delete first reads the list.

**Fix.** With `partial=true`, which the command line and Python's changes to names send, a full store's list gives unmarked maps apart, by name and revision alone. Leaving them out for every client would show a replaced map as deleted.

**Test.** `tests/regressions/store/test_full_stores.py`.

**Cost.** A further parameter.

**What is left.** Without the parameter the list still gives 503 until there is room. The page and Python's `maps()` [now send it](../page/r309-lists-on-a-full-store.md).
