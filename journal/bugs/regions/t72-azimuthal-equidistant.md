# T72: a cluster refused polygons in an azimuthal equidistant CRS

Found by a tester of the clients. Version 0.2.0 has it too.

**How it showed.** Buffers in `+proj=aeqd` from a recent pyproj were said to lie off the Earth.

**Cause.** PROJ 9.2 gave the method a new name and number, which Debian 12's PROJ 9.1 does not know.

**Fix.** With an older PROJ, `crs_from` puts the old name and number back. PROJ computes the same for both.

**Test.** `test_t72_` in `tests/regressions/regions/test_crs_of_regions.py`.

**Cost.** None. Any other method that the program's PROJ does not know is still refused.

**Attacked.** A tester ran the first case again. It held.
