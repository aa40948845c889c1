# X70: with terra 1.8.29, a changed map whose rows run north was counted upside down

Found by running the tests on Debian 13, where those of [E37](e37-windows-of-south-up-maps.md) failed.

**How it showed.** In R, such a map was given a window, a CRS or a no-data value. Then its window, its `bbox` and its regions had the cells of
their mirror images, with no warning. A mask was laid on the wrong rows. The unchanged map, which goes by its file, was right.

**Cause.** terra 1.7 turns the rows of such a file over. Version 1.8.29 does not, and `is.flipped` says so.

**Fix.** Where terra has not turned the rows over, the package does, for the map and for its mask.

**Tests.** `test_x70_*` and `test_e37_*`. On Debian 13 they fail without the fix. Debian 12's terra cannot show the bug.

**Cost.** One more copy of such a map.

**Not mended.** What terra itself has computed from such a file, such as `crop(x, ...)`, names no file and is counted as terra has it.

**Attacked.** A tester changed ten files in four ways, with terra 1.7.3 and 1.8.29. Each `bbox` and terra window was right. With both versions, `window=` counts the rows of such a changed map from the north, and those of its file from the south ([Z78](z78-window-of-a-changed-south-up-map.md)).
