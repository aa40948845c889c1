# A107: a worker kept its last job's barriers beyond its budget

Found by the independent test of access and heavy requests.

**How it showed.** After a job with 600,000 polygons as barriers had ended, queries for fine grids took a worker of one core to 1,150 MB and more.

**Cause.** The cache of indexed shapes keeps its last entry whatever its size. That counted against no limit, and nothing called the function that frees it.

**Fix.** It counts towards the memory of all tasks ([A103](a103-index-for-each-map.md)). A worker frees the indexes that no task holds as soon as a leaf lacks room, and otherwise after 10 idle seconds.

**Cost.** A request that comes later than that builds its index again.

**Test.** `test_a107_` in `tests/regressions/limits/test_memory_of_shapes.py`.
