# C111: A total loss was a gap in R's trend

**Found by** the independent test of the clients.

**How it showed.** A farm's 25 ha of forest became NA, and not 0.

**Cause.** Absent classes were added within each layer only. Without regions, Python left the same gap.

**Fix.** Both trends give an absent class 0 in each metric that is an amount, wherever there is data. The list of those metrics is generated from the catalogue.

**Other ways.** The tables still have the rows of the program's CSV, so that each layer equals that map alone.

**Test.** `tests/regressions/in_python/test_objects_give_the_programs_numbers.py`.

**Cost.** None.
