# C605: R's trend joined a code that two maps name differently

**Found by** the independent test of the clients, before 0.4.0.

**How it showed.** One map has 1 for forest, and another 1 for town. `plot_trend()` of their census drew one line through both, with no warning. R's table has no names that would show it. Python refuses that trend, and the page draws two lines.

**Cause.** `unlike_classes_in` compared only the rules of the maps' imports, and not the names in their results.

**Fix.** That function adds the codes that have two names, whatever their case, so `plot_trend()` refuses them. A legend settles it.
It also read only the first region of a large result, and so passed any unlike class that this region lacked. It now reads the result's columns.

**Cost.** A trend over two spellings of one class needs a legend, as in Python.

**Test.** `test_c605_` in `tests/regressions/in_r/test_names_that_r_does_not_compare.py`, and the last tests of `test_codes_by_every_route.py`.
