# C112: A change made text of regions' numbers

**Found by** the independent test of the clients.

**How it showed.** `"100000"` in `transitions`, where a census has the number.

**Cause.** That table was made without the step that restores the type.

**Fix.** Python and R take that step.

**Test.** `tests/regressions/in_python/test_objects_give_the_programs_numbers.py`, and the case in `tests/regressions/in_python/test_what_objects_know.py` for R.

**Cost.** None.
