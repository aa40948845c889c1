# S210: back on 0.3.0, `jobs` failed if a job had been pending in the upgrade

Found by the independent test of the store's fixes. No release had it.

**How it showed.** 0.3.0 listed no job, although nothing new had been used.

**Cause.** [The fence](o102-misread-by-0.3.0.md) at first covered results that lie apart, and 0.3.0's list fails on a record that it cannot read.

**Fix.** Those are not fenced. 0.3.0 gives an error for such a result, and no wrong answer.

**Test.** `test_s210_` in `tests/regressions/upgrades/test_going_back.py`.

**Cost.** None.
