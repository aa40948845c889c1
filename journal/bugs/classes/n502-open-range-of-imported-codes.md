# N502: a mask's open range of imported codes was refused

Found by the independent test of plain use.

**How it showed.** Heights were imported with `0..499=1,500..999=2,1000..=3`. Then `--mask dem:2..` was refused as a rule about 499. 7bab56d9 gives the answer of `dem:2..3`.

**Cause.** The fix of E105, in `check_codes_of_mask`, refuses a range that holds a value which the import moved out of it. It does so even if the only end of the range is an imported code.

**Fix.** If every end in the rule is a code that the import made, the rule is about those codes, as the manual says. Any other rule is judged as before.

**Cost.** `dem:2..` is not refused if 2 m and up was meant. That holds for `dem:2..3` too.

**Test.** `test_n502_` in `tests/regressions/clients/test_plain_use.py`.
