# B603: a mask's range was taken for imported codes, though its end is a threshold too

**Found by** the independent test of the last fixes. The fix of N502 caused this form.

**How it showed.** A slope was imported with `0..4=5,5..14=15,15..=30`. `--mask slope:..<15` kept the slopes under 5, where the source gives those under 15.

**Cause.** A range counted as one of new codes if the import had made each of its ends.

**Fix.** An end that the import's rules also name as a value may mean either, so the mask is refused again. Name the classes to keep one by one.

**What it does not change.** With `0..<5=5,5..<15=15,15..=30`, the map still holds every value that the rules name, so none was replaced. The range is then read in the map's codes, as in 7bab56d9. That is [B605](b605-mask-whose-codes-are-its-thresholds.md).

**Test.** `test_b603_` in `tests/regressions/clients/test_plain_use.py`.
