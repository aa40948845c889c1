# C213: In R, files of one name became one layer

**Found by** reading the R client.

**How it showed.** A pattern such as `*/cover.tif` with over 200 files gave all rows the layer `cover`. The `lsm_p_` functions refused any pattern.

**Cause.** Where R counts the files one by one, it names the layers itself, and took the stems even if they were equal. Tables of patches did not expand patterns.

**Fix.** `stems_of` follows the program: by their paths, if two have the same stem. Tables of patches use it too.

**Test.** `tests/regressions/in_r/test_former_factors_in_stars.py`.

**Cost.** None.
