# B605: a mask's range is read in imported codes that are also the import's thresholds

**Found by** the independent test of the last fixes, beside [B603](b603-mask-that-ends-at-a-threshold.md). 7bab56d9 has it too.

**How it shows.** A slope is imported with `0..<5=5,5..<15=15,15..=30`. `--mask slope:..<15` keeps the code 5, which is the slopes under 5. On the source it keeps those under 15. The answer is right only for a user who meant the codes.

**Cause.** `check_codes_of_mask` asks only about values that the map no longer holds, and this map holds every value that the rules name.

**Fix.** A range is [read both ways](../../same-classes.md), and refused if the two differ.

**Test.** `test_b605_` in `tests/regressions/clients/test_plain_use.py`.
