# S421: imports that differ only in their `*` showed a false change

Found by the independent test of the later fixes.

**How it showed.** One file was imported with `10=1,20=2,*=1` and with `10=1,20=2,*=2`. `change` said that half of the land changed, and the trend of class 1 fell from 75% to 25%. `*=nodata` beside `*=2` passes too.

**Cause.** `contradictions` in `census/same_codes.cpp` tries only the values that a rule names, so it never compares the two stars.

**Fix.** None was tried, so there is no cost yet.

**Test.** `test_s421_` in `tests/regressions/test_codes_after_the_fixes.py`.
