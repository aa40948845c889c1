# A109: a named set was ignored beside `points` or `candidates`

Found by the independent test of the guards.

**How it showed.** Such a request got 200, even if there was no such set.

**Cause.** The body's reader cut out the first GeoJSON, and nothing looked at the name that stayed.

**Fix.** A body with more than one of `regions`, `points` and `candidates` gets 400.

**Tests.** `test_a109_` in `tests/regressions`.

**Cost.** None.
