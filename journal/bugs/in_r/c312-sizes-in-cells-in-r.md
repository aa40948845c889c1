# C312: R took a size in cells on maps whose cells differ

**Found by** the independent test of the fix of C208.

**How it showed.** `patch_table(list(a, b), edge_depth = 3)` gave cores at 90 m and at 180 m in one table. So did a census of a path and a SpatRaster.

**Cause.** These run one command for each map, so the program never sees two grids. Tables of patches did not even check a `window`.

**Fix.** Both compare the results' grids and cell sizes, as Python does. [R301](r301-copies-of-a-check.md) later moved that into the program.

**Test.** `tests/regressions/in_r/test_sizes_in_cells_in_r.py`.

**Cost.** A new refusal, which comes only after the maps are counted.
