# B502: a trend joined the codes of imports whose ranges differed, if those ended at 100

Found by the independent test of the fix of S422.

**How it showed.** One WorldCover map was imported with `10..20=1,30..100=2` and with `10..30=1,40..100=2`. Class 1 grew from 9,254,737 to 9,614,088 cells, while `change` refused the pair.

**Cause.** A trend allows a moved threshold, and `is_on_a_scale` took every range that ends at 100 for a percentage. WorldCover's last class is 100.
Also, a scale in one import excused a value that the other listed as a class, so `30..=2` in place of `30..100=2` passed too.

**Fix.** An end at 100 counts only if the ranges run there from 0 or 1 without a gap. A value is excused only if neither import lists it off a scale.

**What else was weighed.** Asking only for ranges without a gap would keep `20..100=1,*=2` beside `30..100=1,*=2`. But those very rules are sound for tree cover, and give a false trend on WorldCover. A map does not tell which it was.

**Cost.** That pair now needs `--reclass 1=1` or a legend, or imports with `20..=1` and `30..=1`. The case in `test_trends_of_imports.py` that expected a trend of it now expects the refusal, and the trend once it is confirmed.

**What the rule cannot see.** Class codes that are cut as a scale is, by `40..<50=1` and `40..<60=1`, are still taken for a moved threshold.

**Test.** `test_b502_` in `tests/regressions/classes/test_codes_by_every_route.py`, and `tests/unit/census/import_rules_test.cpp`.
