# X71: an earlier job's regions were refused on the same grid, if its CRS had other words

Found by running the tests on Debian 13, where `test_q55_a_clusters_maps_pictures_and_regions` failed.

**How it showed.** A job with `"regions": "job:ID"` was refused with "placed on another map". Both maps came from the same file,
but one had been imported with Debian 12's PROJ and the other with Debian 13's.

**Cause.** The two CRSs were compared as text, and each release of PROJ words a CRS in its own way.

**Fix.** They are compared by `is_same_crs`, as the two maps of a change job are.

**Test.** `test_x71_*` in `tests/cluster/test_earlier_jobs.py`. It fails without the fix.

**Cost.** One question to the sandbox, if the texts differ.

**Attacked.** A tester read the change and reran its test, and found no fault.

**Attacked again** by a tester: the same grid in another zone, datum or unit, or without a CRS, was refused. With the same CRS in other words, the regions of a job that had a small window gave the right digests.
