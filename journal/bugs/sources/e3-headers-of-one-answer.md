# E3: a Location or a second Date in an answer made its first 16 kB pass for the file

Found by a tester of the fixes.

**How it showed.** Through `/vsicurl/`, a sound GeoTIFF was called corrupt, and an XYZ file was counted short. The second fix of K14 caused this.

**Cause.** GDAL lists the headers of redirects and of the answer together. We took those two for the end of a redirect, and so lost the answer's range.

**Fix.** No redirect has a range, so the answer reaches back at least to that.

**Tests.** `test_e3_...` in `tests/regressions/sources/test_source_corners.py`.

**Cost.** None.

**Second reader.** A Location, two Dates and headers that mimic a status line or curl's trace changed nothing.
