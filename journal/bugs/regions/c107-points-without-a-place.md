# C107: `--at` dropped a point without a shape

Found by the independent test of the clients.

**How it showed.** Three plots gave two rows, so a join by position gave plot 2 the patch of plot 3.

**Cause.** Any feature without a shape and a name passed for a blank row.

**Fix.** Only a row of a table without any text does. Any other is refused by its number.

**Tests.** `tests/cluster/test_shapes_in_doubt.py`, for null and empty shapes in three formats and in the API.

**Cost.** None.
