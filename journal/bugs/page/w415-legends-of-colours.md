# W415: a legend of colours lifted the refusal of conflicting names

Found by the independent test of the clients' fixes.

**How it showed.** Two years had exchanged the codes of forest and towns, so a trend of a group was rightly refused. After a change of one colour it appeared, and unchanged forest fell from 75% to 25%.

**Cause.** Any `legend` in the request counted as the user's answer, even one that names nothing.

**Fix.** A product's legend answers for all codes, and any other only for those that it names. That holds for `change` and for a series, by every route.

**Left.** Tiles still take any `--legend` as the answer. Only the user's own option does that there.

**Cost.** The names of a series are now also compared if it has a legend of the user's, which was not timed. Such a legend must name each code in conflict.

**Test.** `test_w415_` in `tests/cluster/test_same_codes.py`.
