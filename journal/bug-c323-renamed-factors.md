# C323: A renamed stars factor gets wrong classes after a flip (open)

**Found by** the independent test of the fix of [C207](bug-c207-stacks-in-stars.md).

**How it shows.** After `setNames()` and `st_flip()`, the classes 1, 2 and 9 are counted as 1, 26 and 51.

**Cause.** stars leaves only the positions of the levels, as integers. The file's name was the one sign of that.

**Why it is open.** Without that name, the map equals one that was made from a matrix of integers. Asking about all those would refuse sound maps.

**Test.** `tests/regressions/test_renamed_factors_in_stars.py`.
