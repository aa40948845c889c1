# I214: workers asked about fill in a map that `run` takes

Found by the independent test of the fill rule.

**How it showed.** A map with six scattered codes in the west, and a patch of 255 among 1, 2 and 3 in the east, could not be uploaded.

**Cause.** A leaf judged by its own classes and the sample's.

**Fix.** A leaf only reports its doubt. The import's last step judges up to eight such leaves, and the whole map, with all the map's classes.

**What else was tried.** Judging only the whole map needs no new field, but its search of 256 chunks would miss fill that a leaf of a vast map has seen.

**Tests.** `test_i214_*`.

**Cost.** Fill that the sample misses is asked about at the end of the import. A leaf's answer may end in rectangles, which an older worker reports as malformed.
