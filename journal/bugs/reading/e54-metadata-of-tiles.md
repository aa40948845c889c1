# E54: the tiles of a folder lost the CRS in their ArcGIS metadata

Found as we checked what the manual still excused.

**How it showed.** Tiles in feet had 10.8 times their area, with the warning that the map has no CRS.

**Cause.** The fix of [E32](e32-arcgis-metadata.md) left folders out, since their listing keeps no `.xml`.

**Fix.** A tile without a CRS asks for its metadata by name. Tiles whose CRSs then differ are refused like any others.

**Tests.** `test_e54_*`, on one machine and on a cluster.

**Cost.** Up to two more requests for each such tile. A sandbox may ask for any `.xml` within its folder. That file's version was not pinned, and its name had to be in the tile's case, which was [E61](e61-listed-metadata-of-tiles.md).

**Attacked.** A tester tried 13 mixtures of tiles with their own CRS and with sound, missing or damaged metadata, and 1,500 tiles. It held. A folder in which only some tiles have such metadata is now refused.
