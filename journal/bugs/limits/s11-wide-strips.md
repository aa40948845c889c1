# S11: a GeoTIFF of 646 bytes made a worker take 8 GB

Found by an outside reviewer of 0.2.0.

**How it showed.** 1,024 rows in empty strips took 1 GB for each million columns.

**Cause.** An import of a file in strips held 1,024 whole rows.

**Fix.** It now takes 65,536 columns at a time ([X4](../reading/x4-legal-maps-refused.md)), and 256 rows if they are over 16,384 wide. That is 16 MiB of cells, whatever the width. The compressed blocks that
it gathers are checked against `task_memory_bytes` after each such step.

**Tests.** The case in `tests/regressions` shows the memory. `test_a_map_in_very_wide_strips_is_imported_in_parts_with_the_same_cells` guards the cells, and passed before too.

**Cost.** A strip that is wider than 65,536 cells is decoded once for each such part.

**Second reader.** Strips of 1, 300 and 1,000 rows, up to 300,001 wide, gave the classes of 0.2.0. A map 200,000 wide in runs of two cells, which 0.2.0 imported,
failed for its memory, with advice that was meant for a census (X4).
