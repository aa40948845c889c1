# S424: a sound trend of WorldCover and NLCD was refused

Found by the independent test of the later fixes.

**How it showed.** Both were brought to five classes, each with its own rules and `*=5`. Both products have wetlands as 90 and 95. Python refused the trend of forest, as "different land". The fix of R402 caused that; `change` refused the pair before.

**Cause.** `are_for_one_product` takes one value on which the rules agree as proof of one product. Each code that only one product has then contradicts the other's star.

**Fix.** Two imports are for two products if the values of each fit a known legend, and no legend fits both. They must differ in over two codes, since one mistyped code gives two.
We decided against a vote among the classes: `10=1,90=4` beside `41=1,90=4` has just the form of a slip in the rules for one product.

**Cost.** None is known. Products without a known legend that agree on a code are still asked about, and `--reclass 1=1` or a legend answers.

**Test.** `test_s424_` in `tests/regressions/test_codes_after_the_fixes.py`.
