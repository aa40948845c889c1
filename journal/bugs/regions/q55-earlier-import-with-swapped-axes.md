# Q55: an import by 0.2.0 of a world map with swapped axes did not wrap

Found by a tester of the fixes. It is what the fix of [N61](n61-columns-round-the-earth.md) left.

**How it showed.** One patch across the antimeridian counted as two, 39,975 km apart, with no warning. Its file gives one.

**Cause.** Only rows can go round the Earth, and the packs of that import hold the cells untransposed.

**Fix.** `PackedMap` reads such a map transposed, so it is in every way the map of its file, with the same warning. Nothing in the store is rewritten.

- Its indexes are built anew, and its pictures are transposed as they are read.
- A control node corrects the map's size in the ledger (`control/transposed_maps.h`).
- Regions that 0.2.0 placed on it, for a waiting job or for `job:ID`, are transposed too. The key of newer ones begins with `transposed-`.

**Tests.** `test_q55_*`, on folders, a store and a ledger that 0.2.0 wrote. They compare with the file, or with a new import of it.

**Cost.** As for the file, `col` and `row` change places. The map's `revision` changes once.
Until then, a moment after the last control node is upgraded ([P81](../upgrades/p81-job-run-by-020.md)), a window still counts by the old size. Its cells are copied once more as they are read.
Each control node reads the manifest of every map with swapped axes once.

**What failed.** The first answer was to refuse jobs that go round the Earth. That turned away legal jobs, and missed a moving window on a part of the map.
Its test, `test_n61_an_import_by_020_*`, went with it.

**Checked.** 126 maps in 14 CRSs, swapped or not, as files and as old and new imports. All agree, though a swapped map in grads differs from its file in the 15th digit.

**Attacked.** A tester compared four swapped maps with their files under windows, grids and changes, and upgraded a cluster of 0.2.0. It held, but a job with a window that waited through the upgrade counted other ground, or failed (F73). The removed test asked only for the refusal, and those that remain ask for more.

**Attacked.** A tester found that a waiting job's window was not transposed ([F73](../upgrades/f73-window-of-a-waiting-job.md)).
