# N73: ArcGIS's metadata in an archive was missed if its name differed in case

Found by a tester of [L32](l32-two-files-of-metadata.md).

**How it showed.** In a zip file with `map.tif`, `MAP.TIF.XML` and another `map.xml`, a map in feet had 10,800 ha for 1,003, with no warning. Unpacked, it was right.

**Cause.** In an archive, only the ending was tried in capitals.

**Fix.** The archive's folder is listed, by the rule for a disk.

**Test.** `test_n73_*`.

**Cost.** None.

**Attacked.** A tester tried five spellings, in zip and tar files, with and without a folder. It held.
