# R310: two visitors' long queries held up the other visitors' large ones (open in part)

What [the fix of H305](bug-h305-visitors-large-queries.md) left, as its author noted.

**How it showed.** Beside two visitors' long queries, a third's had no answer after 8 s of the worker's processor time.

**Cause.** The second visitor was held up by the first, so its long query moved to the account's second share, and filled that too.

**Fix.** That share is for short queries. A visitor whose piece has been its oldest for 2 s, while another has pieces there, goes back to the first share, and stays there for a minute.
A third share would only have moved the limit, and taken the places that workers keep for other accounts.

**Still open.** On a busy machine the test fails 6 times in 21, and with 3 s in place of 2 it failed 10 times in 20. We did not trace why.

**Cost.** The query that goes back loses those 2 s of work, and then waits behind the first long one, perhaps until its deadline. Each further long visitor delays the others by 2 s.

**Test.** `test_r310_` in `tests/regressions/test_two_visitors_long_queries.py`.
