# U52: STAC items of two cell sizes were resampled to their mean

Found by a tester of the fix of [E53](e53-covered-stac-items.md).

**How it showed.** Items of 30 m and 60 m gave 169 cells of 45 m for 400, with no warning.

**Cause.** That is GDAL's default, and the user never chose a grid.

**Fix.** Such items are refused, with a command that chooses one.

**Tests.** `test_u52_*`.

**Cost.** Such a collection must be joined by hand.

**Second reader.** The tester's cases are now refused. Tiles in degrees whose sizes differ by rounding give the same digest as before.

**Attacked.** A tester tried ten pairs of items, in both builds. Another width or height alone is refused. But cells of 30 m and 30.1 m still got the mean size, and an item beside the grid gained cells (B72).
