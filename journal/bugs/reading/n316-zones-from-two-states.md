# N316: a raster of counties from two states is refused as holding fill

Found by the independent test of the fixes to sizes and codes.

**How it showed.** Nine counties round Augusta had their FIPS codes, and the file declared its no-data value. The job was refused, as 45003 lay "round its rim". That county held a third of one side, and no corner. The first advice drops it. Of 15 random rasters with codes of two states, 10 were refused, and of 15 with scattered codes under 900, one.

**Cause.** `Zones::open` asks the question about fill as for classes, whose codes lie close together. The numbers of zones come in blocks that lie far apart.

**Fix.** That of [I313](../regions/i313-sound-zones-refused.md).

**Test.** `test_n316_*` in `tests/regressions/regions/test_zones_from_two_states.py`.

**Cost.** As for I313. It was not timed by itself.
