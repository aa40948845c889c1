# B74: a cluster accepted a `bbox` across 180° of a cylindrical map, and then failed the job

Found by a tester of the promises.

**How it showed.** The request got 202, and `submit --wait` ended with status 1. In degrees it gets 400 and status 2. The reason was true, and no number was wrong.

**Cause.** A request is judged by the map's record in the ledger, which did not say how the map goes round the Earth.

**Fix.** The record has `wraps` and `turn_cols`.

**Test.** `test_b74_*`.

**Cost.** Two more fields, which 0.2.0 ignores. The records that it wrote lack them, so on those maps such a job still fails only after it is accepted ([P74](p74-bbox-on-an-earlier-record.md)).

**Attacked.** A tester sent 110 requests, most with a `bbox`, for 11 maps: cylindrical, rotated, mirrored, overlapping and without a CRS. The cluster gave the numbers and exit statuses of `run`.
