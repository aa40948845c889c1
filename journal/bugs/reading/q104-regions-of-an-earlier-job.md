# Q104, H101: `job:ID` ended with the job's old map

Found by the independent tests of queries and under load.

**How it showed.** Once the old version had left the trash, the same grid got "placed on another map".

**Cause.** Only that version's manifest told the grid.

**Fix.** The key of a job's regions holds a checksum of their grid, and the job's record has the key.

**What else was considered.** A result's `run.map` lacks the map's size. A further object would have needed its own proof and its place in the store's check.

**Tests.** `test_q104_` and `test_h101_` in `tests/regressions`.

**Cost.** A longer key. Jobs of earlier releases still need their old map.
