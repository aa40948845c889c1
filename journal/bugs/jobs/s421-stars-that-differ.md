# S421: imports that differ only in their `*` showed a false change

Found by the independent test of the later fixes.

**How it showed.** One file was imported with `10=1,20=2,*=1` and with `10=1,20=2,*=2`. `change` said that half of the land changed, and the trend of class 1 fell from 75% to 25%. `*=nodata` beside `*=2` passes too.

**Cause.** `contradictions` in `census/same_codes.cpp` tries only the values that a rule names, so it never compares the two stars.

**Fix.** `census/import_rules.cpp` holds the one rule for `change` and trends. It tries a value from every gap between the named ones too.
A star whose class its map does not hold has caught nothing, and does not count.

**Cost.** A pair is refused if its stars differ but caught nothing, and other rules lead to their classes too. A map cannot show that. `--reclass 1=1` settles it.

**Test.** `test_s421_` in `tests/regressions/classes/test_codes_after_the_fixes.py`.
`tests/unit/census/import_rules_test.cpp` compares the rule with a table of all source values, for 5,000 seeded pairs of imports.
