# A8: two imports into one folder destroyed each other

Found by an outside reviewer of 0.2.0.

**How it showed.** Both ended with 0, and the folder held one map, or parts of both.

**Cause.** The second took the first one's packs for leftovers.

**Fix.** An import holds a lock on its marker (see A1), and a second is refused. Where the file system has no locks, only the import that made the
marker goes on.

**Tests.** `test_a8_*` in `tests/regressions`, and `test_an_unfinished_import_has_its_folder_to_itself...` in `tests/cli/test_import.py`.

**Cost.** On a file system without locks, a killed import's folder must be removed by hand.

**Second reader.** Raced three imports into one new folder, 20 times. Exactly one succeeded each time, with the right map.
