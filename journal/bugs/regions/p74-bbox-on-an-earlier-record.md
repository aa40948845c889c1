# P74: on a map that 0.2.0 imported, a `bbox` across 180° is accepted and then fails

What remains of [B74](b74-bad-bbox-accepted.md).

**How it shows.** The request gets 202 instead of 400. The job fails at once with the true reason, and no number is wrong. On the same map imported again, it gets 400.

**Cause.** A request is judged by the map's record, and those of 0.2.0 lack `wraps` and `turn_cols`.

**Why it stayed open.** No fix was tried. Once read, such a record looks like that of any map that does not go round the Earth. The nodes would have to open the manifest and the CRS of every projected map, to give the same message a moment sooner.

**Looked at again.** The pass that transposes records could also fill in these two fields. But it would read the manifest and the CRS of every projected map at each start of each node, and change revisions that clients hold.
A request that came before it would still get 202. No code was written.

**Fix.** Each record now says whether it has been corrected, so its manifest is read once for all time, and the record keeps its revision ([upgrades](../../upgrades.md#what-the-old-releases-stored)). A request in the moments before that still gets 202.

**Test.** `test_p74_` in `tests/regressions/upgrades/test_earlier_world_maps.py`.
