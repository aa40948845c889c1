# S424: a sound trend of WorldCover and NLCD was refused

Found by the independent test of the later fixes.

**How it showed.** Both were brought to five classes, each with its own rules and `*=5`. Both products have wetlands as 90 and 95. Python refused the trend of forest, as "different land". The fix of R402 caused that; `change` refused the pair before.

**Cause.** `are_for_one_product` takes one value on which the rules agree as proof of one product. Each code that only one product has then contradicts the other's star.

**A fix that was undone.** It took two imports for two products if the values of each fitted a known legend, and no legend fitted both. But an unknown product's codes fit two legends by chance.
The independent test of that fix imported one file with `41..43=1,33=1,*=2` and with `41..43=1,51=1,71=1,*=2`, and got a false change (B501). A wrong number is worse than this refusal.

**Outcome.** The question is right, since two products cannot be told from one with other rules. [Names answer it](../../same-classes.md), at import or in the request.

**Test.** `test_s424_` in `tests/regressions/classes/test_codes_after_the_fixes.py`.
