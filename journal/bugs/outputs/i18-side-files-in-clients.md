# I18: side files were replaced unasked or kept, also by Python and R

Found by an outside reviewer of 0.2.0.

**How it showed.** As A2 and A3. After `Result.save(..., overwrite=True)`, the old `.aux.xml` also gave the new map the old statistics.

**Cause.** The clients renamed the one file that they knew. R always passed `--overwrite` to the program.

**Fix.** `saving.py` and `saving.R` follow the program's rules for a GeoTIFF's side files, and check again as they rename. R passes on the user's
`overwrite`.

**Tests.** `test_i18_*` in `tests/regressions`, the tests of Python in `tests/cli/test_publishing.py`, and R's `test-cluster.R`.

**Cost.** The list of a GeoTIFF's side files is kept in three languages.

**Second reader.** Tried Python's saving with a side file in capitals, one that appears during the download, and a download that fails. None was lost.
Tried R too, here and on a cluster, with side files in capitals, a world file and the user's own style. Both places did the same, and nothing was lost unasked.
