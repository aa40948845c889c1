# Q71: a tile half a cell off the grid gained a column from its rounded cell size

Found by a tester of [F74](f74-seams-between-tiles.md), whose fix brought back this part of [Y54](y54-tile-beside-the-grid.md).

**How it showed.** An index had a tile of 3,600 x 2 cells of 0.000277778°, half a cell beside a grid of 1/3600°. It counted 7,202 cells, with no warning.

**Cause.** An edge moved to the next cell if it lay over 0.501 of the way there. The tile's west edge was at 0.500, and its east edge at 0.503.

**Fix.** All edges along an axis still share one threshold, so tiles that touch still do. But it is raised until no tile whose cell size is only rounded has an edge on either side of it.

**Test.** `test_q71_` in `tests/regressions/mosaics/test_tiles_and_advice.py`, which fails without the fix. The finder's scripts of Q71 and F74 pass, and 40 random indexes of such tiles kept all their cells and patches.

**Cost.** In such a mosaic, a tile may move by a little more than half a cell, though never by a whole one.

**Limits.** If the tiles together drift all the way from the middle of a cell to the next cell, no threshold spares them all. That was [E81](e81-tiles-that-drift.md).

**Attacked.** The finder's test passes, and a tester's 25 random indexes, with tiles off the grid along both axes, kept all their cells.
