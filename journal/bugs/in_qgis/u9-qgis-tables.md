# U9, U10, U11, Q21: QGIS guessed a class, replaced a map, wrote formulas and dropped options

A tester of the clients found the first three. We found Q21 as we added regions to the test of every option.

**How they showed.** A `CLASS` that QGIS could not read, such as a NumPy number, was class 0 (U9). A table could replace the GeoPackage that held the map (U10).
A class named `=1+1` was a formula in a CSV file (U11). `RADII` gave every feature empty metrics, and a script's `GRID` was passed over (Q21).

**Cause.** QGIS reads these parameters and writes these tables itself, so the program's checks never saw them.

**Fix.** A class or a band must be a whole number. `sinks.py` refuses a table that is a file of an input, and escapes formulas as the program does. No algorithm offers `RADII`, and
each refuses a declared option that it does not offer.

**Tests.** `test_u9_*`, `test_u10_*`, `test_u11_*` and `test_q21_*`.

**Cost.** None.

**Second reader.** Tried other spellings of a class, a band and a destination. Classes, formulas and options held. A table could still replace a map's `.prj`, a legend, a map behind two VRTs and the job's own patches (T23).

**Mended since.** [T23](t23-qgis-replaces-files.md).
