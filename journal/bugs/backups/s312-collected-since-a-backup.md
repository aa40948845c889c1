# S312, S313: what was duly collected since a backup was called a loss

Found by the independent test of the store's fixes.

**How it showed.** After a restore, `store check` named expired results (S313) and long requests (S312) as missing, and the nodes refused a whole copy of the store. S312 came with [the wider check](../in_python/o208-kinds-that-were-not-checked.md).

**Cause.** Their times went back with the ledger's clock, and the collector left [notes](../requests/s204-folder-that-a-copy-lacks.md) only for maps and sets.

**Fix.** It leaves one for each folder with a head or a request, and the check itself looks for it. The review of the trash would be too late, since a new place is checked first. A result that had not expired at the backup is still named.

**Test.** `test_s312_` and `test_s313_` in `tests/regressions`.

**Cost.** For each collected result or long request, one more PUT, listing and later DELETE.
