# Z50: a `--bbox` past the edge of a narrow map with a wrong CRS was refused

Found by a tester of [Q57](q57-bbox-and-a-rotated-pole.md), whose fix caused it.

**How it showed.** A map of 10 by 10 cells of 30 m claims to be in EPSG:4326. A box from its middle to 300 m past its edge was refused for entering the map at the other side. Version 0.2.0 counts 50 cells.

**Cause.** `turn_along_x` took such a map for one in degrees if it was no wider than 360 units, though its corner is at 400,000 and 5,000,300.

**Fix.** It must also lie near the Earth: x within two turns, and y within half a turn.

**Tests.** `test_z50_*`.

**Cost.** None.

**Attacked.** A tester compared boxes on four maps with 0.2.0. It held, except for a map in metres that lies wholly within 180 m of y = 0 and near x = 0, which looks like one in degrees.
