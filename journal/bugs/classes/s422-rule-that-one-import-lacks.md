# S422: a trend joined a code although one import lacked one of its rules

Found by the independent test of the later fixes.

**How it showed.** One file was imported with `10=1,20=1` and with `10=1`. Python's trend of class 1 fell from 50% to 25%, while `change` refuses the pair. So too for `20=10` beside no rules at all.

**Cause.** `contradictions` skips a value that one import leaves as it is. `change` catches that in `check_classes_of`, which `unlike_classes` does not use.

**Fix.** The rule is now told which classes each map holds, except by the page's Compare and by R's lists of a cluster's maps. A class that one import left as it is contradicts what the other made of it.
Rules alone could not do: `20=10` beside no rules is sound if the second map has no 20. Nor could the results' classes, which a job's groups hide.

The seeded test then found that a class which an import makes may hide the source's own cells of that code, as with `20=10` beside `20=10,*=nodata`.
That counts too, unless the import numbers its classes from 1, apart from its source's values.

**A moved threshold.** `23..25=1` beside `23..29=1` passed for one, and a moved threshold excused every other difference between two imports.
Now it excuses only its own values, and only in ranges that show a measurement: by an open end, a `<`, a fraction or an end at 100.

**Cost.** A trend over `5..60=1` and `10..60=1` now needs a legend or `--reclass 1=1`. A cluster's job reads its maps' manifests once more if their rules differ.

**What the rule cannot see.** A map does not record its product. Rules with nothing in common, such as `10=1,*=2` and `30=1,*=2`, are still taken to be for two products.

**Test.** `test_s422_` in `tests/regressions/classes/test_codes_after_the_fixes.py`, the test of every route in `test_trends_of_imports.py`, and `tests/unit/census/import_rules_test.cpp`.
