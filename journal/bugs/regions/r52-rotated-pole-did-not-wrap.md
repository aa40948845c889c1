# R52: a world map with a rotated pole did not wrap

Found by a reader of [N61](n61-columns-round-the-earth.md).

**How it showed.** A patch across the edges of such a map counted as two. The only warning was about areas and lengths.

**Cause.** A map in degrees wrapped only if its cells could be measured.

**Fix.** It wraps if its rows are within half a cell of one turn about its own pole.

**Test.** `test_r52_` in `tests/regressions/regions/test_cylindrical_maps.py`.

**Cost.** None. An earlier import kept its numbers at first, and now wraps too ([R53](r53-earlier-imports-in-unusual-crss.md)).

**Attacked.** A tester compared six widths and directions with the same cells in ordinary degrees, also as imports. It held. A `--bbox` across 180° of such a map that does not wrap lost one side ([Q57](q57-bbox-and-a-rotated-pole.md)).
