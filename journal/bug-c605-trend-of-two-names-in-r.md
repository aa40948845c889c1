# C605: R's trend joins a code that two maps name differently (open)

**Found by** the independent test of the clients, before 0.4.0.

**How it shows.** One map has 1 for forest, and another 1 for town. `plot_trend()` of their census draws one line through both, with no warning. R's table has no names that would show it. Python refuses that trend, and the page draws two lines.

**Cause.** `unlike_classes_in` compares only the rules of the maps' imports, and not the names in their results.

**Fix.** None was tried. That function could add the codes that have two names.

**Test.** `test_c605_` in `tests/regressions/test_names_that_r_does_not_compare.py`, which is expected to fail.
