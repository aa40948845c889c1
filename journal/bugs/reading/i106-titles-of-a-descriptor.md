# I106: a descriptor's background was lost under another title

Found by the independent test of the inputs.

**How it showed.** With the title `IsBkg`, the sea was a class.

**Cause.** Columns with unknown titles were passed over.

**Fix.** In a table that looks like a descriptor, a column of true and false with an unknown title is refused by name.

**What else was tried.** Taking the fourth column for background would turn a legend's `is_forest` into that.

**Tests.** `test_i106_*`, and `test_a_descriptors_column_*` in tests/cli/test_nothing_dropped.py.

**Cost.** A plain legend whose third and fourth columns hold true and false must lose them.
