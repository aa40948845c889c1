# N101, Q101: `mesh_cbc` of a large region was wrong on an imported map

Found by the independent tests of the core's numbers and of queries.

**How it showed.** In 37 of 41 random regions of a state's size, a query differed from the GeoTIFF, by up to 23%. The answer changed as the index was built. It began with 260f8817.

**Cause.** Where one large region cuts a pack, the weigher may weigh the outside and subtract it. The step that labels cells obeyed that. The shortcut for a chunk that no border cuts did not:
it subtracted the chunks inside the region, and missed those outside. The test of that route had maps of 140 rows, whose chunks were all cut or lay beyond the region's box.

**Fix.** `regions_that_fill` asks about the side that is being weighed.

**What was remembered.** A wrong border lived only in a worker's memory, and a wrong answer in a control node's. Nothing on a disk comes from the weigher: folds, chips and folds of parts are made from cells.
But half of the workers stay up while the control nodes are upgraded, so `format_version` is now 46, which keeps them from serving. A pending job starts a new attempt. The results of jobs that were done stay as they are.

**Tests.** `tests/cluster/test_large_regions.py` compares a file, its import, a job and a query with SciPy. It also fills the caches of 7bab56d9, and upgrades.
With `LARGE_REGIONS=202`, 200 random regions of that size agreed by all routes, so this bug hid no other there.

[Shortcuts](../../../docs/internals/shortcuts.md) now note that they were taken, and a test demands that of each. `tests/planted/bugs.py` has this bug, which those tests catch.
We planted it and built again: five of the 27 shortcuts' cases failed, and so did the comparison of large regions with SciPy.

**Cost.** None in time. Workers and control nodes must both be upgraded.
