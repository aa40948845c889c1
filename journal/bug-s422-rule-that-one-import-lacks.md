# S422: a trend joined a code although one import lacked one of its rules

Found by the independent test of the later fixes.

**How it showed.** One file was imported with `10=1,20=1` and with `10=1`. Python's trend of class 1 fell from 50% to 25%, while `change` refuses the pair. So too for `20=10` beside no rules at all.

**Cause.** `contradictions` skips a value that one import leaves as it is. `change` catches that in `check_classes_of`, which `unlike_classes` does not use.

**Fix.** None was tried, so there is no cost yet.

**Test.** `test_s422_` in `tests/regressions/test_codes_after_the_fixes.py`.
