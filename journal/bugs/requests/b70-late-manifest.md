# B70: a late copy of an upload's manifest gave another map, or mixed two

Found by a tester. Version 0.2.0 has it too.

**How it showed.** A client gave up on a slow `PUT`, and filled the same upload with another map. If the first `PUT` landed during the import, that ended with the cells of one map and the cell size of the other.
If it landed before the import, the map was the first one.

**Cause.** The manifest has one key, and a write that has been sent cannot be called back.

**Fix.** An empty note with the manifest's checksum is stored before the manifest. Each process of an import lists the notes after it has read the manifest, and fails if there are two.
The pieces of a GeoTIFF have the same rule.

**Test.** `test_b70_` in `tests/regressions/requests/test_late_uploads.py`. Its control sends the same manifest twice.

**Cost.** One more object in each packed upload, and one listing whenever it is opened. A client cannot replace a manifest with other bytes, but needs a new upload. Ours never did so.
A manifest that a node of 0.2.0 stored has no note, and is not guarded.

**What failed.** The first fix compared the checksums that the processes had read. A tester showed that it stopped the mixing, but not a `PUT` that lands before the import. The notes replace it.

**Attacked.** A tester imported with this command line and that of 0.2.0, into a folder and a bucket, through a proxy that sent each `PUT` five times at once, dropped its first answer and made the second a 503. The maps were right, and the notes were collected.
The test gained the case "before", but its control changed. The finder's control sends another manifest that never lands, and that import now fails too. That is the cost above: while the first write is under way, nothing shows that it will not land.
