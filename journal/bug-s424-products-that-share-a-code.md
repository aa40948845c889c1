# S424: a sound trend of WorldCover and NLCD was refused

Found by the independent test of the later fixes.

**How it showed.** Both were brought to five classes, each with its own rules and `*=5`. Both products have wetlands as 90 and 95. Python refused the trend of forest, as "different land". The fix of R402 caused that; `change` refused the pair before.

**Cause.** `are_for_one_product` takes one value on which the rules agree as proof of one product. Each code that only one product has then contradicts the other's star.

**Fix.** None was tried, so there is no cost yet. We kept the fix that caused it, since the old bug was worse.

**Test.** `test_s424_` in `tests/regressions/test_codes_after_the_fixes.py`.
