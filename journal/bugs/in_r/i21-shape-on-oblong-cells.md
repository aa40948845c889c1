# I21: on oblong cells, `lsm_p_shape` was not that package's

Found by an outside reviewer of 0.2.0.

**How it showed.** A patch of 80 m by 50 m had 1.25 for 1.028.

**Cause.** Under both conventions, the shape index counted faces.

**Fix.** Under the convention of landscapemetrics it uses lengths on the ground. The other differences come from that package swapping a
cell's width and height, apart from `cohesion`, which counts faces here. They are not copied, and the documents list them.

**Tests.** "on oblong cells, the shape index is that of the lengths on the ground" in `r/tests`, and the case of I21.

**Cost.** `shape` changes for such jobs.

**Second reader.** On cells of 20 m by 50 m, every patch had the formula's value, also transposed, and the mean and deviation agreed.
