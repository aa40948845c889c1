# N321: a region of many overlapping features gets a wrong `partly_off` status

Found by the independent test of the later fixes to inputs and clients.

**How it showed.** A site's outline was repeated under one name, as after a join with its visits. With 30 copies, sites that were 0.6% off the map were `partly_off`. With 12 copies, one that was 19% off was `ok`, and with 100, one that was half off. Overlapping buffers round 100 fixes of one animal do the same. Shapely's union was the referee.

**Cause.** `is_partly_off` in `src/regions/off_the_map.cpp` takes an estimate of the overlaps from the exact sum of the polygons. The estimate's error grows with the depth of the overlap, while the union that remains does not.

**Fix.** The same strips also estimate the union. Where the overlaps are larger than the union, its own estimate is used, so the error no longer grows with their depth.

**Test.** `test_n321_*` in `tests/regressions/regions/test_many_overlapping_features.py`.

**Cost.** Not timed. It uses the strips that were already made.
