# I104: padding with an unusual value was counted

Found by the independent test of the inputs.

**How it showed.** 15 or 253 round the classes 1, 2 and 3 became a class, even if the legend lacked it.

**Cause.** Only listed values were looked at.

**Fix.** [One rule for any value](../../fill.md#one-rule-for-any-value).

**Tests.** `test_i104_*`, `test_padding_that_*` and `test_a_sea_is_not_asked_about` in tests/cli/test_fill_of_any_value.py.

**Cost.** See [that page](../../fill.md#one-rule-for-any-value).
