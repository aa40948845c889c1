# N301: any single rule for a code turns off `change`'s check of two imports

Found by the independent test of the core.

**How it showed.** One map is imported twice, once with `--reclass 20=10`. `change` refuses the pair, also under `--group` and under `--reclass 10=1,20..40=2`. Under the same rules written singly, `10=1,20=2,30=2,40=2`, it reports every cell of class 20 as changed, with no warning. A query does the same.

**Cause.** `has_a_rule_for` (src/census/same_codes.cpp) takes any single rule for the code as the confirmation `20=20`. An ordinary regrouping confirms nothing.

**Fix.** Only a rule that keeps the code, such as `20=20`, confirms it. So does one that gives it a code that only the other map holds, since that translates between the two.

**Cost.** A job cannot both confirm a code and regroup it. Import the maps with the same rules.

**Tests.** `tests/cluster/test_same_codes.py`, and `test_n301_*` in `tests/regressions/classes/test_rules_that_confirm_nothing.py`.
