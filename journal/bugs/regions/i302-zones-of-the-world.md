# I302: a world raster of zones in Mollweide, Robinson or Goode is refused

Found by the independent test of the core.

**How it showed.** `run land.tif --regions world.tif` says "cannot be read as regions (Point outside of projection domain); check it with ogrinfo". 7bab56d9 counts it, and a query on the imported Mollweide zones gives the same numbers as that. Zones in Equal Earth pass.

**Cause.** Read, not traced: since d0c14264 `Zones::open` (src/raster/vector/zones.cpp) opens the file as a map, which probes its projection at corners that are off the Earth. PROJ's harmless error then springs the `ErrorTrap` of the reader of regions.

**Fix.** The zones are opened under a trap of their own, as a map is. Each read still has its own trap. It costs nothing.

**Test.** `test_i302_*` in `tests/regressions/regions/test_zones_of_the_world.py`.
