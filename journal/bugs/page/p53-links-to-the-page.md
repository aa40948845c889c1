# P53: a link to the page could store files, and replace the reader's token

Found by a tester of the clients.

**How it showed.** A link with `polygons`, `links` or another `kind` started its job without a click, at the cost of the reader's quota. On 127.0.0.1, as through an SSH tunnel, `?token=` put a stranger's token in place of the reader's, so the stranger owned what the reader added next.

**Cause.** The page held back only the two outputs that its form has. And it took any link on loopback for that of `patchcensus open`.

**Fix.** Only a census without any output starts by itself. A link's token is taken only if the reader has none that works, and only if it is an admin's, as that of `open` is.

**Tests.** `test_p53_` in `tests/regressions/jobs/test_slow_lines_and_links.py`.

**Cost.** An analyst's token in a link no longer signs in. A link with a token takes up to two more requests.

**Second reader.** A tester read the change and ran its tests, and found no fault.
Another opened 12 links in Chromium, most with odd or ill-typed outputs. None started a job that keeps files. The tokens were not tried again.
