# B52: an import ignored `if_revision` in its query

Found by a tester.

**How it showed.** `POST /v1/maps?if_revision=STALE` replaced the newer map, which went to the trash.

**Cause.** An import's conditions are members of its body, and nothing looked at the query.

**Fix.** An import with any query gets 400.

**Test.** `test_b52_` in `tests/regressions/requests/test_late_trash_requests.py`. The fix cost nothing.

**Attacked.** A tester read the change and ran the first case again. It held.
