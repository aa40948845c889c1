# N105: 255 classes and barriers were called more than 255 classes

Found by the independent test of the core's numbers.

**How it showed.** The message told the user to check that the map is classified.

**Cause.** Background takes one of a byte's values, beside the classes and no-data.

**Fix.** The message says that edits, background and barriers count.

**What else was considered.** 255 classes, no-data and background are 257 values, which a byte cannot hold.

**Tests.** `test_n105_` in `tests/regressions`.

**Cost.** None.
