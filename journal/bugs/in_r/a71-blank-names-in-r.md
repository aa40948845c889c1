# A71: R refuses a file of polygons whose field `Name` is blank

Found by a tester of [Z73](../in_python/z72-regions-in-python-and-r.md), whose fix caused it.

**How it shows.** A KML file or a shapefile whose `Name` is null throughout is refused, and the message offers only the field `name`. If the names are empty texts, all polygons become one region.
Before that fix, R numbered them by row. The program treats such files as R then did, but its message lists their other fields.

**Cause.** R takes `Name` for the default field `name`, whatever it holds.

**Fix.** A field that matches only in another case is passed over if it is blank throughout. It costs nothing.

**Test.** `test_a71_` in `tests/regressions/regions/test_region_files_in_clients.py`, which fails without the fix.

**Attacked** by a tester: names that were null, empty, partly missing, repeated or numbers, in a GeoPackage and in KML. Blank ones were numbered, partly null ones refused, and the rest kept. Its test fails with the fix reverted.
