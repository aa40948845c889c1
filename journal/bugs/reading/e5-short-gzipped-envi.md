# E5: a gzipped ENVI file that was shorter than its header says was padded with class 0

Found by a tester of the fixes.

**How it showed.** A file that was cut and then gzipped gave 60,000 such cells.

**Cause.** Only its checksum was compared.

**Fix.** Its contents' length is too.

**Tests.** `test_e5_...` in `tests/regressions/sources/test_source_corners.py`.

**Cost.** The file is inflated once more.

**Second reader.** A file one byte short is refused, also beneath a mosaic or a warp. Sound files with an offset, or in two gzip members, are counted.
