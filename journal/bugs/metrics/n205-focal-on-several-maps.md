# N205: moving windows on several maps were always refused

Found by the independent test of the core's numbers.

**How it showed.** `run 1990.tif 2020.tif --kind focal` asked for `--focal FILE`, which several maps then refused.

**Cause.** A focal job always had its output, and an output is made for one map at a time.

**Fix.** On several maps the output is off unless it is asked for, and each layer has the range of its values. The request keeps `"focal": false`, so that a worker does not turn it on again.

**Tests.** `tests/cluster/test_same_place.py`, and `test_n205_` in `tests/regressions`.

**Cost.** None.
