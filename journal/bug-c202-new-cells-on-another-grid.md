# C202: `copy(data=...)` of a reprojected or clipped array counted no-data

**Found by** the independent test of the clients' fixes.

**How it showed.** 102 ha for 60.

**Cause.** An array off its file's grid was believed, and one on it was held only against the file's own gaps.

**Fix.** An array without no-data is asked about if it has other classes than its file, or on another grid, if it has a value that the file lacks. New cells on another grid that use only the file's values still pass.

**Test.** `tests/cli/test_computed_arrays.py`.

**Cost.** Assigning to cells of a map without gaps needs `nodata=`.
