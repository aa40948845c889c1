# N103: a region that is all background had no rows for the classes

Found by the independent test of the core's numbers.

**How it showed.** 98 of 2,601 squares were all town. They had no row for the class, so the mean `pland` was 88.5 for 85.1, and a GeoTIFF had gaps there.

**Cause.** `ClassRows` took a region without classes for one without cells.

**Fix.** It fills in the absent classes if the region has background. CSV, the GeoPackage and the GeoTIFF all use it.

**Tests.** `test_n103_` in `tests/regressions`.

**Cost.** None.
