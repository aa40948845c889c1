# K19: a map without a CRS got no warning in ENVI and GeoPackage

Found by an outside reviewer of 0.2.0.

**How it showed.** 90 x 60 cells of one degree came to 0.54 ha, without a word.

**Cause.** Those formats write a local CRS when they are given none, and we took that for a statement of metres.

**Fix.** A local CRS gets the warning if its name is a placeholder, or if the coordinates only count the cells.

**Tests.** The test of K19 in `tests/regressions/reading/test_misread_maps.py`.

**Cost.** None.

**Second reader.** Wrote one-degree cells without a CRS in 11 formats. Each got a warning.
