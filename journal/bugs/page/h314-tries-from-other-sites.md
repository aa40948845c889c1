# H314: a page on another site cannot send Patchcensus-Try

Found by the independent test of the control nodes' fixes.

**How it showed.** The answer to a browser's preflight of `POST /v1/jobs` does not allow the header that the API's reference asks for. So a browser would not send that submission.

**Cause.** `preflight` in src/api/api_server.cpp has a fixed list of headers.

**Fix.** The header is on that list.

**Test.** `test_h314_` in `tests/regressions/security/test_tries_from_other_sites.py`.

**Cost.** One more name in the answer to a preflight.
