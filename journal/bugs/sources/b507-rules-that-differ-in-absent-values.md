# B507: imports whose rules differ only in values that their source lacks are refused

Found by the independent test of the fixes of S421 and S422, which caused it.

**How it showed.** Percent cover was imported with `30..=1,*=2` and with `30..100=1,*=2`. The cells are the same, but `change` refuses the pair for the value 101.

**Cause.** `values_to_try` tries a value from every gap between the rules. An import does not record which values its source held, nor its data type.

**Why it stayed open in 0.4.0.** No safe loosening was found, and none was tried. A source that does hold 101, or 200 for water, gives the same rules and the same classes, and a false change.
So nothing that a map stores tells the two apart. A fix needs imports to record their source's values, which is a new format. [The last guess of this kind](../classes/s424-products-that-share-a-code.md) gave a wrong answer.

**Fix.** Imports now [record their source's values](../../same-classes.md). A map from 0.4.0 is still asked about.

**Test.** `test_b507_` in `tests/regressions/classes/test_codes_by_every_route.py`.
