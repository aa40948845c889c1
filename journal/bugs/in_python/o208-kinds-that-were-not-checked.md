# O208: `store check` left out several kinds of object

Found by the independent test of the operator's tools and that of buckets, which named three more kinds as leads.

**How it showed.** It said "Nothing is lost" with a damaged `held` or `kept`, a pack's table, a page of a set that was sent as GeoJSON, or an ended job's long request. The last gave 410, "no longer kept", within its time. The new test also showed the polygons of a job's further grids.

**Cause.** The check follows a list of kinds that is written by hand, and nothing tied that to the formats.

**Fix.** It reads them all. A long request that is lost within its time gives 500, and is named.

**Test.** `test_o208_`, and `tests/regressions/in_python/test_kinds_of_objects.py`. That takes every format's tag from the source, and fails unless the tag is declared as never stored or as scratch, or a damaged object with it is named.

**Cost.** One more listing for each large map, and one more read of the ledger for each page of jobs with long requests.

**What is left.** A table or a `pages.directory` is not named if it is missing, since sound stores may lack them too. Without them, answers are only slower.
