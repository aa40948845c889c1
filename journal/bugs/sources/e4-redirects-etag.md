# E4: a redirect's ETag passed for the version of a file that had none

Found by a tester of the fixes.

**How it showed.** Through `/vsicurl/`, a file that changed while it was read gave a mixture of two maps.

**Cause.** GDAL lists the headers of all answers together, and we guessed where the last one began. [E3](e3-headers-of-one-answer.md) had the same cause.

**Fix.** We now [see each answer by itself](v1-range-from-a-bucket.md), with its status. The guess is gone.

**Tests.** `test_e4_*` in `tests/regressions/sources/test_source_corners.py`.

**Cost.** None.

**Second reader.** Two redirects with an ETag and a time gave no version to a file without one, through `/vsicurl/` or `/vsicurl?`.
