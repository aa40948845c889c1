# I105: a band named by a year could not be chosen

Found by the independent test of the inputs.

**How it showed.** `--band 2020` was refused by a message that listed a band named 2020.

**Cause.** Digits were only taken for a band's number.

**Fix.** If no band has that number, the names are tried.

**Tests.** `test_i105_*`, and `test_a_bands_number_*` in tests/cli/test_nothing_dropped.py.

**Cost.** None.
