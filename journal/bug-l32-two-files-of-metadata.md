# L32: map.xml outranks map.tif.xml

Found by a tester of the fix of [E32](bug-e32-arcgis-metadata.md).

**How it showed.** With another CRS in each, a map in feet had 10,800 ha for 1,003, with no warning.

**Cause.** `names_of_metadata` puts `map.xml` first, although any file of that stem may own it.

**Fix.** The order is turned round.

**Tests.** `test_l32_*`.
