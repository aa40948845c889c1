# C108: A category named "No data" was counted in R and xarray

**Found by** the independent test of the clients.

**How it showed.** A cropped SpatRaster gave 80 ha for 70, where its file is refused.

**Cause.** The copy that the clients write had no names, so the program could not ask.

**Fix.** The copy has the names. R writes the active levels of a SpatRaster or of a stars factor, and copies a stored map whose levels were changed. That also lets the program compare two maps' names (C115).
Python passes on the file's categories and attribute table, as long as the array's classes are the file's.

**Test.** `tests/cli/test_computed_arrays.py` and `tests/regressions/in_python/test_objects_give_the_programs_numbers.py`.

**Cost.** In R, a map that was given other levels is no longer read from its own file.
