# Z50: a `--bbox` past the edge of a narrow map with a wrong CRS is refused (open)

Found by a tester of [Q57](bug-q57-bbox-and-a-rotated-pole.md), whose fix caused it.

**How it shows.** A map of 10 by 10 cells of 30 m claims to be in EPSG:4326. A box from its middle to 300 m past its edge is refused for entering the map at the other side. Version 0.2.0 counts 50 cells.

**Cause.** `turn_along_x` takes such a map for one in degrees if it is no wider than 360 units, though its corner is at 400,000 and 5,000,300.

**Why it is open.** It was found too late to try a fix. The fix of Q57 stays, since that bug was a wrong answer.

**Test.** `test_z50_` in `tests/regressions/test_cylindrical_maps.py`.
