# F601: a legend of other classes hid that a name had moved

**Found by** the independent test of the last fixes. It was left of [E601](e601-a-name-that-has-moved.md).

**How it showed.** Forest is 1 on one map and 4 on the next. With a legend that names only class 2, its trend in Python and R fell from 50% to 0.

**Cause.** Any legend for all layers turned the check off.

**Fix.** A product's legend answers for all codes, and any other only for those that it names. The program has the same rule.

**Test.** `tests/regressions/classes/test_trends_under_a_partial_legend.py`.
