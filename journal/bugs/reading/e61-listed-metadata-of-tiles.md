# E61: a tile's ArcGIS metadata was missed in another case, and could change unnoticed

Left by the fix of [E54](e54-metadata-of-tiles.md).

**How it showed.** Tiles in feet with an `A.TIF.XML` had 21,600 ha for 2,007, with the warning that the map has no CRS.

**Cause.** The file was asked for by one name, and the folder's listing left it out. That request also could not reach into an archive.

**Fix.** The listing keeps it. It is found there in any case, must have the listed version, and is checked again with the tiles at the end.

**Tests.** `test_e61_*`, and the unit test `NamesArcGisMetadataThatIsAdded`. With the fix taken out of the listing, the unit test fails.

**Cost.** A run or an import fails if such a file changes meanwhile, even if its tile has a CRS of its own. So does an import of such a folder that is under way during the upgrade. A tile without metadata costs no request any more.

**Attacked.** A tester ran 13 mixtures of tiles and metadata, a name in capitals and 1,500 tiles, on a disk. It held.
