# S4: a job that named one map thousands of times took gigabytes

Found by an outside reviewer of 0.2.0.

**How it showed.** `{"raster": ["m", "m", ...]}` with 8,000 names of a tall map in degrees took 6 GB and 12 s of the scheduling thread.

**Cause.** Each name got its own table of the map's rows, and only then were the names counted.

**Fix.** `job_on_maps` counts them before it looks any up.

**Tests.** `test_s4_` in `tests/regressions`.

**Cost.** None.

**Second reader.** 100,000 names, in a census and in a change, were refused at once for their size. The first case passes.
