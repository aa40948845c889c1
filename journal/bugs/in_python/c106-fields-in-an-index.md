# C106: A GeoDataFrame's index was dropped from edits and points

**Found by** the independent test of the clients.

**How it showed.** `roads.dissolve(by="width")` burnt 2 ha for 8.

**Cause.** Only columns were read.

**Fix.** `class`, `width` and `name` are also taken from the levels of the index. Regions likewise take their names from any level, and from a column such as `NAME`, as those of a file do.

**Test.** `tests/regressions/in_python/test_objects_give_the_programs_numbers.py`.

**Cost.** None.
