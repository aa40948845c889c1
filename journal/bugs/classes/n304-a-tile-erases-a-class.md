# N304: with any `--reclass`, a corrected tile erases the class that it declares as no-data

Found by the independent test of the core.

**How it showed.** The old map has the class 0, and a tile with the same cells declares 0 as no-data. `import --from` refuses it. With an unrelated rule, such as `--reclass 9=3`, it succeeds, and the new map lacks all 10,490 cells of class 0 beneath the tile.

**Cause.** `check_no_data` (src/cli/import_corrections.cpp) passes if `reclass.merged_into()` is not empty, whichever codes the rules are about. Only a rule that makes or names that code should excuse it.

**Fix.** The code is excused only if the rules of both the old map and the tile make it, as `10=1,*=0` does. It is then no code of their source.

**Cost.** None.

**Tests.** `tests/cluster/test_same_codes.py`, and `test_n304_*` in `tests/regressions/classes/test_reclassed_corrections.py`.
