# N1: medians failed on a world map with a belt

Found by an outside reviewer of 0.2.0.

**How it showed.** A job with medians said that its stored object was not well formed, if a large patch was made of whole rows round the Earth.

**Cause.** Such a patch has no upright faces. In the byte format a zero there announced further sums, and the reader also refused a count of zero.

**Fix.** A patch without upright faces always writes the further sums, so the zero is never ambiguous, and the reader accepts it.

**Tests.** `test_n1_*`, on one machine and on a cluster.

**Cost.** A few bytes for each belt.

**Second reader.** Several belts, one of a single row, on the whole map and in a region that is a band: both jobs fail in 0.2.0, and now agree with `verify`.
