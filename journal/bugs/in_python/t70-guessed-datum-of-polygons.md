# T70: Python gave polygons a guessed datum

Found by a tester of the clients. Version 0.2.0 has it too.

**How it showed.** A buffer in `+proj=utm +zone=32 +ellps=intl` had 24 patches in `patchcensus.run`, and 21 on a cluster and in R, with no warning. A rotated pole raised pyproj's own error.

**Cause.** The polygons reach the program in a GeoPackage. pyogrio writes there the code that fits their CRS best, here ED50, which moved them by over 100 m.

**Fix.** Python, R and QGIS give the program the CRS's whole text, as a cluster gets it, by the hidden flag `--region-crs`. That of the file is not used.

**Test.** `test_t70_` in `tests/regressions/regions/test_crs_of_regions.py`.

**Cost.** With regions, these clients need a program that knows the flag.

**Attacked.** A tester compared polygons in 137 CRSs with the code before, in Python, and tried nine each in R and QGIS. None got worse.
