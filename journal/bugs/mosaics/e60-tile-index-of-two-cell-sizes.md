# E60: a tile index resampled its tiles to the cell size of the first

Found as we looked for siblings of [U52](u52-stac-items-of-two-cell-sizes.md).

**How it showed.** With the wheel's GDAL, an index of tiles of 60 m and 30 m was counted at one size, with no warning.

**Cause.** That is GDAL's default where the index states no resolution. The user never chose a grid.

**Fix.** Such an index is refused, as STAC items are. One that states a resolution or a geotransform is read as before.

**Tests.** `test_e60_*`.

**Cost.** Such an index must state its resolution, or its tiles must be joined by hand.

**Attacked.** A tester tried sizes that differ slightly or in one direction, `GTI:`, a filter and a VRT over the index, and followed the advice. It held, but a tile beside the grid gained cells ([Y54](y54-tile-beside-the-grid.md)).
An index whose extent leaves the odd tile out is refused too.
