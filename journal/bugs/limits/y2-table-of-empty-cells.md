# Y2: side files of 200 kB took a worker to 4.4 GB

Found by a tester who attacked the fixes of S6, S9 and X4.

**How it showed.** Imports of a tiny GeoTIFF whose `.aux.xml` has a table of 15 million empty texts. Each was "done", and the worker grew with each.

**Cause.** Our count of a table's cells missed half of them if the columns' tags closed themselves. GDAL made room for every cell, on no meter, and a worker kept the sources of ended imports open.

**Fix.** We did not sharpen the count, since the next file would pass that too. GDAL now runs in [a sandbox](../security/s21-libraries-in-the-node.md), which is killed at its limit, and ends 5 s after its last read.

**Test.** `test_y2_` in `tests/regressions`, which now measures the sandboxes too. The three imports fail with "takes GDAL more than 576 MiB", and the worker with its sandbox peaks at 609 MiB.

**Cost.** Such a file is tried three to six times, at about 2 s each.

**Second reader.** Three users sent twelve tables of 15 million cells at once, which just fit a sandbox. The worker stayed under 700 MiB and the control node under 1,600, and another user's import took 4 s.
