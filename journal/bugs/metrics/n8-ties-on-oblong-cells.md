# N8: on oblong cells, a tie went to the wrong neighbour

Found by an outside reviewer of 0.2.0.

**How it showed.** On cells of 10 x 30 m, with two patches 50 m away, `enn_id` named the higher.

**Cause.** Squared distances were in units of the longer side, so a third was rounded and the tie was lost.

**Fix.** The two sides are scaled to small whole numbers in the same ratio, or else left in metres. The sum of squares is then exact, and is scaled afterwards.

**Tests.** `test_n8_*`, and the oblong maps of `tests/cluster/test_distances.py`.

**Cost.** A distance on oblong cells may change in its last digit.

**Second reader.** `enn_id` matched exact fractions on 120 random maps with six shapes of cell, such as 0.3 x 0.4 m.
