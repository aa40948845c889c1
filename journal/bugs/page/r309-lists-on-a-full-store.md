# R309: on a full store, Python and the page got no list of maps

What remained of [H203](../backups/h203-list-on-a-full-store.md), whose developer named it.

**How it showed.** After a restore that a full store could not confirm, the list answered 503 until there was room.

**Cause.** Only the command line sent `partial=true`.

**Fix.** Python's `maps()` and the page's three requests for the list send it too. Python and both views warn of each map that is left out, since a series of years would otherwise lack one in silence.

**Tests.** `test_r309_` in `tests/regressions/store/test_lists_on_a_full_store.py`. The page's test in `web/tests/lists.spec.ts` adds such a map to a real answer, and fills no store.

**Cost.** None: the requests are as many as before.
