# E601: a trend showed a class as lost if its name had moved to another code

**Found by** the independent test of the last fixes. It was left of [C605](../in_r/c605-trend-of-two-names-in-r.md).

**How it showed.** Forest is 1 on one map and 4 on the next. Its trend fell from 50% to 0.

**Cause.** The clients looked only for a code with two names.

**Fix.** Python and R refuse the trend of a code that a layer lacks, if that layer has its name under a code that the first lacks. The page leaves a gap.

**Cost.** Two classes of one name that never meet in a layer need a legend in Python and R. On the page they have gaps in place of zeros.

**Tests.** `tests/regressions/classes/test_trends_of_absent_classes.py`, and "E601" in `web/tests/compare.spec.ts`.
