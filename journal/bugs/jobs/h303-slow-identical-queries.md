# H303: identical queries are each computed anew once the first has outrun its price

Found by the independent test of the promises. It came with the fix of Q107, and breaks P132.

**How it showed.** One account sent a query of 23 core-seconds at 0, 0, 3 and 5 s. The first two shared one computation. The others each had their own, and the last was answered after 54 s.

**Cause.** The first starts again as a large query after a second, and `Answers::join` lets no small query join a large piece. So the newcomer orders a small piece, which takes the key in `in_flight_`.
When that is given back too, the key is erased, and the large piece is no longer found.

**Fix.** A small query joins a piece that has outrun its price, and then counts as large itself, with that deadline.

**Test.** `test_h303_` in `tests/regressions/jobs/test_slow_identical_queries.py`.

**Cost.** A small query that joins such a piece has a large one's longer deadline.
