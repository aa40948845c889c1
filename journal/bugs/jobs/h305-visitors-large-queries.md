# H305: one visitor's long queries lock out the other visitors' large ones

Found by the independent test of the promises. It breaks promise 33.

**How it showed.** On two workers of one core, one visitor kept twelve queries of 23 core-seconds open. Another's query for core areas, 0.1 s alone, took 45.6 s.
On one worker, a single long query held it up until that got its 503 at 60 s. From another account it was answered meanwhile.

**Cause.** Visitors take turns only in the control node's queue. A worker's `has_turn` knows only the user, and starts no further large leaf while that user has one on each core.

**Fix.** Once an account's oldest large piece has been with the workers for 5 s, its other visitors count as one further account: in that queue, for the dispatcher's credits, and on the workers.
Their queries that already wait are ordered again. A share for each visitor would let any account take the whole cluster by inventing names.

**Cost.** An account with visitors can then have two shares. A query that is ordered again loses up to 5 s of work.

**What was left.** Two visitors with long queries could fill both shares ([R310](r310-two-long-visitors.md)).

**Test.** `test_h305_` in `tests/regressions/jobs/test_visitors_large_queries.py`.
