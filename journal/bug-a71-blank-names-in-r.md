# A71: R refuses a file of polygons whose field `Name` is blank (open)

Found by a tester of [Z73](bug-z72-regions-in-python-and-r.md), whose fix caused it.

**How it shows.** A KML file or a shapefile whose `Name` is null throughout is refused, and the message offers only the field `name`. If the names are empty texts, all polygons become one region.
Before that fix, R numbered them by row. The program treats such files as R now does, but its message lists their other fields.

**Cause.** R takes `Name` for the default field `name`, whatever it holds.

**What was tried.** No fix. R could pass over such a field if it is blank and `region_field` is not given.

**Test.** `test_a71_` in `tests/regressions/test_region_files_in_clients.py`, expected to fail.
