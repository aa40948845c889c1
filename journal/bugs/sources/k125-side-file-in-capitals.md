# K125: a side file in another case was missed on a web server

Found by the independent check of what the documents admit.

**How it showed.** `land.tif.AUX.XML` was not found, and its no-data was counted.

**Cause.** A web server has no listing.

**Fix.** [The last look at absent files](../reading/s102-side-file-absent-for-a-moment.md) also tries the usual spellings, and refuses the map if one is there.

**Tests.** `test_k125_*`, and tests/regressions/reading/test_absent_side_files.py.

**Cost.** Up to three more requests for each absent side file, side by side.
