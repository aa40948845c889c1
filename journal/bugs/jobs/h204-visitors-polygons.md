# H204: one visitor's polygons got a portal's other visitors refused

Found by [the independent check of the promises](../../checks/promise-check-11.md).

**How it showed.** One visitor kept 48 queries with large polygons open. Another got 429 for 8 of 15 tiny queries.

**Cause.** Visitors took turns only after their polygons were placed. Three earlier steps knew only accounts: the order at the placing threads, the wait by which a node sheds load, and the share of memory.
A limit of three threads for each visitor had hidden the first, but only against one busy visitor.

**Fix.** Visitors take turns for the threads. A query's wait counts all of its own visitor's queries, and one of each other visitor's. One asker's backlog no longer shortens the limit for those without one.
A visitor who holds over 1/128 of the account's memory must leave a sixteenth free. Halving each visitor's share, as for users, would have halved the largest query too.

**Cost.** A query that names a visitor may hold a sixteenth less memory.

**Tests.** `tests/regressions/jobs/test_visitors.py`, and `Gate.VisitorsTakeTurns`.
