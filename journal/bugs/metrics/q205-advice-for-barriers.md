# Q205: a job with too many polygons as barriers got advice that could not help

Found by the independent test of [the fix of A103](../limits/a103-index-for-each-map.md), which caused it.

**How it showed.** A census with 2 million squares as barriers failed for lack of memory, and its reason named no barriers.

**Cause.** A block was refused while their index was being built, so the general sentence came before the one about shapes.

**Fix.** That sentence now also advises to simplify any edits and barriers. The job still fails on a worker of one core, of which it used to take over 1 GB.

**Test.** `test_q205_` in `tests/regressions/metrics/test_barriers_that_do_not_fit.py`.

**Cost.** None, since only a message changed.
