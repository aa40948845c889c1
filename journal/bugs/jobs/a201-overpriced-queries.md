# A201: quick queries were refused for their price

Found by [the independent test of stopped work](../../breaking-stopped-work.md). The fixes of [A101](a101-drawing.md) and [A106](a106-neighbour-search.md) caused it.

**How it showed.** A query with 607 narrow, slanting polygons as barriers got 400, though it takes half a second. So did `prox_mn` within 300 cells on a sparse map.

**Cause.** A polygon was charged for its whole box. And the price of a search for neighbours guesses a patch in every hundred cells, which can be a thousand times too many.

**Fix.** A polygon is charged for its area within the query's place, without its holes. The smaller of its area and its box would still overcharge one that curls round the window.
The guess for neighbours still decides a query's turn, but refuses none.

**Cost.** A search that really is too long now runs until the query's deadline, among the large queries.

**Tests.** `tests/regressions/jobs/test_overpriced_queries.py`.
