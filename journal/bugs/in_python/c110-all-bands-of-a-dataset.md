# C110: `band="all"` on a rasterio dataset gave empty tables

**Found by** the independent test of the clients.

**How it showed.** No error, and no rows.

**Cause.** `members_of` did not know a dataset, so several layers were wrapped as one result.

**Fix.** It gives `Layers`: through the file if there is one, and otherwise band by band.

**Test.** `tests/regressions/in_python/test_objects_give_the_programs_numbers.py`.

**Cost.** None.
