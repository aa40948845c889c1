# Q9: QGIS dropped an option whose expression failed, and NumPy's True

Found by a tester of the fixes.

**How it showed.** The job ran without it. This was a hole in the fix of L2.

**Cause.** We did not look whether the expression had worked, and QGIS takes that boolean for false.

**Fix.** The first is refused, and the second converted.

**Tests.** `test_q9_...` in `tests/regressions/clients/test_client_corners.py`.

**Cost.** None.

**Second reader.** Tried expressions that do not parse, name no function, or name a field. All were refused.
