# B70: a late copy of an upload's manifest mixed two maps

Found by a tester. Version 0.2.0 has it too.

**How it showed.** A client gave up on a slow `PUT`, and filled the same upload with another map. The first `PUT` landed during the import, which ended with the cells of one map and the cell size of the other.

**Cause.** Each process of an import reads the manifest for itself, and nothing compared them.

**Fix.** Each answer of an import carries the manifest's checksum, and the import fails if two differ.

**Test.** `test_b70_` in `tests/regressions/test_late_uploads.py`, which fails without the fix.

**Cost.** Nine bytes in each such answer.

**Limits.** If the first `PUT` lands before the import begins, the map is the first one, whole. A request without an answer may take effect at any time, so use a new upload for another map, as the command line does.

**Attacked.** A tester read the change and ran the finder's script. No maps were mixed. Its case in which the first `PUT` lands before the import still gives the first map, as the limits say.
