# I220: workers missed a side file such as LAND.TFW

Found by the author of the earlier fix, as a case that it left out.

**How it showed.** An import of `land.tif` from a URL had cells of one unit, though `LAND.TFW` lay beside it.

**Cause.** [The last look at absent files](../sources/k125-side-file-in-capitals.md) tried that name, but a worker fetched only names that begin exactly as the map's does.

**Fix.** In the map's own folder, the case of the name no longer counts.

**Tests.** `test_workers_try_the_usual_spellings_too` in tests/regressions/reading/test_absent_side_files.py.

**Cost.** Up to two more requests for each absent side file, once in an import.
