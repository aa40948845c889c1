# L32: map.xml outranks map.tif.xml

Found by a tester of the fix of [E32](e32-arcgis-metadata.md).

**How it showed.** With another CRS in each, a map in feet had 10,800 ha for 1,003, with no warning.

**Cause.** `names_of_metadata` puts `map.xml` first, although any file of that stem may own it.

**Fix.** The order is turned round.

**Tests.** `test_l32_*`.

**Attacked.** With another CRS in each file, the map was read as a file, a folder, a zip, a VRT, a URL and an upload, also with the name in capitals. It held, except in a zip whose `MAP.TIF.XML` differs in case from `map.tif` ([N73](n73-metadata-in-an-archive.md)).
