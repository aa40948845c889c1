# A101, Q107: drawing edits and barriers was neither priced nor stopped

Found by the independent tests of heavy requests and of queries.

**How it showed.** Four abandoned queries, each with a zigzag of 380,000 vertices as a barrier, kept two workers busy for minutes, and another visitor got 503.
Four with 30,000 wide lines as edits held up another visitor for 11 s.

**Cause.** `ShapeIndex::draw` never asked whether it was still wanted. The plan had no price for drawing, so these counted as small queries, and kept the places of those.

**Fix.** Drawing asks before each item. The price counts the rows that each segment reaches, and the cells that it covers. We fitted those to the two reports, and measured nothing finer:
10 billion cells of barriers took 10.6 s, or 1 ns each, and an edit's cells are set about fifty times as fast. The price of a row is a guess.

No price can know the cells. So a worker also stops a small query's task after a second of processor time, and the control node orders what is missing as a large query.

| Not chosen | Why |
|---|---|
| The task goes on, but stops counting as small | Four of them on a core fill all its places, and then keep out other accounts too. |
| The control node moves a piece after a second of the clock | It would also move the pieces that wait behind a slow one, or for the store. |

**Cost.** Such a query loses that second, and whatever else of it was under way. One that takes several passes, with very much drawing, is now refused and must be a job.

**What is left.** One polygon is drawn in one tile without a check. A piece of many tasks, each under a second, keeps its place.

**Tests.** `test_a101_` and `test_q107_` in `tests/regressions/jobs/test_abandoned_work.py`.
