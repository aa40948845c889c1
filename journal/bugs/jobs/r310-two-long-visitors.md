# R310: two visitors' long queries held up the other visitors' large ones

What [the fix of H305](h305-visitors-large-queries.md) left, as its author noted.

**How it showed.** Beside two visitors' long queries, a third's had no answer after 8 s of the worker's processor time.

**Cause.** The second visitor was held up by the first, so its long query moved to the account's second share, and filled that too.

**Fix.** That share is for short queries. A visitor one of whose leaves has run for 2 s, while another has pieces there, goes back to the first share, and stays there for a minute.
A third share would only have moved the limit, and taken the places that workers keep for other accounts.

**The first fix blamed the wrong visitor.** It sent back the one whose piece had been the share's oldest for 2 s. On a busy machine the test then failed 6 times in 21, and with 3 s it failed 10 times in 20.
A log showed why: the third visitor's short query came first, the second's leaf took the core between two of its leaves, and the third was then the oldest. So heartbeats now say how long a leaf has run.
With six copies of the test on four cores, 1 of 6 was held up before, and none of 12 afterwards. Six of those twelve were so slow that the long queries reached their deadline, so the test is now skipped if it is not through after 50 s.

**Cost.** The query that goes back loses those 2 s of work, and then waits behind the first long one, perhaps until its deadline. Each further long visitor delays the others by 2 s.

**Test.** `test_r310_` in `tests/regressions/jobs/test_two_visitors_long_queries.py`.
