# C201: The land outside a clip still became a class

**Found by** the independent test of the clients' fixes.

**How it showed.** `inside.where(inside == 41, 2)` gave 98 ha for 50.

**Cause.** The fix of C102 asked nothing about floats from a file without gaps. It assumed that they would have kept any NaN, but `where` replaces those.

**Fix.** Such an array is now believed only if it renumbers the file's classes one to one. A gap that became a class splits a class or joins two, unless it lies wholly within a class that got the same value.

**Test.** `tests/cli/test_computed_arrays.py`.

**Cost.** Joining classes in an array needs `nodata=` even on a map without gaps.
