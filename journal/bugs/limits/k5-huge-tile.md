# K5: an upload of 1.5 MB took every worker to 1.6 GB

Found by an outside reviewer of 0.2.0.

**How it showed.** A GeoTIFF with one tile of 40,000 x 40,000 cells.

**Cause.** GDAL allocates a whole block, outside the meter of a task's memory.

**Fix.** `check_block_sizes` works out what reading one block of a stranger's file or of its mask takes, and refuses what exceeds `task_memory_bytes`.

**Test.** `SourceLimits.AStrangersBlockMustFitATaskWithAllItsBands`.

**A hole in it (X5),** found by a tester who attacked the fix: libtiff's decoder for faxes takes 16 bytes for each column, so 500 bytes took a worker to 4.8 GB. That counts now,
and `test_x5_` in `tests/regressions` shows it. The sum is still our model of the libraries, and another decoder may hold memory that it lacks. [The sandbox](../security/s21-libraries-in-the-node.md) stops that.

**Cost.** A file in one block of over 384 MiB must now be imported with the command line, or the setting raised. The error says so.

**Second reader.** Huge tiles of bits, doubles and YCbCr were refused. A fax of 250 million columns still took a worker to 4.8 GB (X5). 38 bands in tiles of 2,048,
which 0.2.0 imported, were refused (X4).
