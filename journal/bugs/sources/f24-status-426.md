# F24: the text of a 426 became cells

Found by a second reader of [V1](v1-range-from-a-bucket.md).

**How it showed.** A bucket that answered a range with that status gave a wrong census.

**Cause and fix.** GDAL takes 426 for a success, as in FTP, and we looked only at 2xx. It is now a wrong answer.

**Tests.** `test_f24_*` in `tests/regressions/reading/test_reading_corners.py`.

**Cost.** None.
