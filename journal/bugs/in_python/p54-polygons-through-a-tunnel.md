# P54: Python and R could not send polygons through a slow tunnel

Found by a tester of the clients.

**How it showed.** Both gave up on 400 polygons of 1,000 vertices, sent through a proxy that passed on 0.8 Mbit/s.

**Cause.** The buffers before the slow line took megabytes at once. While those drained, the client saw no progress, and took the node for silent.

**Fix.** If a body of over 64 KiB fails on a node that then answers a small request, it is sent again, and may stall for as long as 20 kB/s needs for it, or for 6 MiB at most. The idempotency key keeps that from making a second job.

**Tests.** `test_p54_` in `tests/regressions/jobs/test_slow_lines_and_links.py`. The first case was run again by hand, and took 91 s in Python and 179 s in R.

**Cost.** With such a body, leaving a frozen node takes 5 s longer. If a node freezes during the second try, that takes up to six minutes.

**Second reader.** In Python, 6 MB through 0.8 Mbit/s made one job, and so did a large body with the first node frozen. R was only read.
Later, R sent 50 polygons of 1,000 vertices through a proxy of 0.4 Mbit/s. That made one job, with the numbers of a direct one.

**Mended since.** Python's test did not delay the second try. Once it did, it showed [Y71](y71-patience-on-a-kept-connection.md).
