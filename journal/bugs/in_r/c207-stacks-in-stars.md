# C207: A stack of stars maps lost a class

**Found by** the independent test of the clients' fixes.

**How it showed.** `census(c(y, y, along = 3))` gave 50 ha for 100, where `census(y)` is refused.

**Cause.** The report guessed at a lost attribute of the factor. In fact `c(along =)` leaves no factor, but the text of its levels, which terra then numbers afresh. So a map with only colours got false codes too. `aperm()` and `st_flip()` leave the levels' positions.

**Fix.** Text that is all numbers gives the codes. Other text is refused, and so are integers from 1 under a file's name, since stars reads a file's own numbers as doubles.

**What was left** is [C212](c212-classes-that-stars-lost.md).

**Test.** `test_c207_`, and `tests/regressions/in_r/test_former_factors_in_stars.py`.

**Cost.** A stack of maps with named classes is refused. A list of them works.
