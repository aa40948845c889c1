# X4: the new limits refused legal maps

Found by a tester who attacked the fixes of S9, S11 and K5.

**How it showed.** Four made-up files that 0.2.0 imported from a URL failed: speckle in strips of 200,000 cells, two large attribute tables, and 38 interleaved bands in tiles of 2,048.

**Cause.** The limits were tighter than their purposes needed. One task kept the compressed blocks of 64 packs, and a table's columns were bounded without regard to its rows.

**Fix.** A file in strips is imported 65,536 columns at a time. A table may have 2,000 columns and 7.5 million cells, and its XML twice as many tags.

The tile of 152 MiB was counted three times, because we inflated it into a buffer of twice its size only to compare its checksum. A block of over 16 MiB is now checked in pieces,
and counts once. Whatever that sum misses, [the sandbox](../security/s21-libraries-in-the-node.md) stops. A block that is itself larger than `task_memory_bytes` is still refused, with advice.

**Test.** `test_x4_` in `tests/regressions`.

**Cost.** Strips of over 65,536 cells are decoded once for each part: three times for a map as wide as NLCD.

**Second reader.** Columns whose tags close themselves count half, so a table can have twice the cells that are allowed (Y2). 1,990 columns of 3,700 rows were imported in under 300 MiB.

**Second reader,** once there was a sandbox. 76 bands in tiles of 2,048, and one strip of 310 MiB, were imported. A folder of eleven tiles with 38 bands was not (Y20).
