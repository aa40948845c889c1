# C332: R's `patch_table` refuses a grid that is the same on both maps

Found by the independent test of the later fixes to inputs and clients.

**How it showed.** Two maps had one corner, and cells of 30 m and 60 m. `census(list(a, b), grid = "3km")` was answered, but `patch_table` with the same arguments was refused: "the grid is another place in each". The squares are the same.

**Cause.** `table_from` now calls `check_one_place` (`r/R/layers.R`), which wants equal transforms. The program compares the squares themselves.

**Fix.** R compares the transforms of the grids' squares, as the program does. Python had the same mistake for rasters in memory, and has the same fix.

**Test.** `test_c332_*` in `tests/regressions/in_r/test_one_grid_at_two_grains_in_r.py`.

**Cost.** None: it compared six other numbers of each result. The clients now [leave this to the program](r301-copies-of-a-check.md).
