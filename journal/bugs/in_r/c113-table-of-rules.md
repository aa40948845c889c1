# C113: R refused a sound table of rules

**Found by** the independent test of the clients.

**How it showed.** "The malformed rule ' 1'".

**Cause.** `as.matrix` pads numbers to one width when another column is text.

**Fix.** Each column is taken by itself.

**Test.** `tests/regressions/in_python/test_objects_give_the_programs_numbers.py`.

**Cost.** None.
