# Q3: a float map was refused though it was opened with its mask

Found by a tester of the fixes.

**How it showed.** The advice was to use `masked=True`, which had been used. The fix of I15 caused this.

**Cause.** We told a masked array by its changed type or its fill value, and such a map has neither.

**Fix.** rioxarray also notes the file's type when it masks, and that now counts.

**Tests.** `test_q3_...` in `tests/regressions/clients/test_client_corners.py`.

**Cost.** None.

**Second reader.** Tried 15 ways to open or change an array. One that was not masked, but had a `dtype` in its encoding, lost its file's mask (T2).
