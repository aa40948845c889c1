# H326: the no-data of a map that 0.3.0 imported becomes a zone

**Found by** the independent test of the later cluster fixes.

**How it showed.** 0.3.0 imports a map that holds 48 with `--legend corine`. After the upgrade, a query with `regions: map:old` has a region 48, and nothing is asked. The same import by this release has only the zones 1 to 4. As a raster or a mask, the old map is asked about.

**Cause.** `Placer::layer_for` drops only the zones that a saved legend leaves out. Nothing in `earlier_imports.h` is called for a map of zones.

**Fix.** Such zones are refused, unless a saved legend leaves the code out.

**Test.** `test_h326_` in `tests/regressions/test_zones_of_earlier_imports.py`, with a control case.

**Cost.** That refusal. The check was not timed.
