# C202: `copy(data=...)` of a reprojected or clipped array counted no-data

**Found by** the independent test of the clients' fixes.

**How it showed.** 102 ha for 60.

**Cause.** An array off its file's grid was believed, and one on it was held only against the file's own gaps.

**Fix.** An array without no-data is asked about if it has other classes than its file, or on another grid, if it has a value that the file lacks. For new cells that use only the file's values, the file is warped to the array's grid twice, for its least and its greatest value. Whatever the resampling was, a sound cell lies between those of its neighbourhood.

**Test.** `tests/cli/test_computed_arrays.py` and `test_origins_of_arrays.py`.

**Cost.** Assigning to cells of a map without gaps needs `nodata=`. A reprojected array of 16 million cells takes 1.9 to 2.9 s of Python's processor time, in place of 0.2 s.
