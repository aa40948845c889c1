# N63, N64: an import that lacked room misreported it

Found by a tester of the outputs.

**How they showed.** N63: `import --to` said "and an index" when the disk had room only for the cells. N64: `--for-regions` out of memory ended with status 3, where the manual says 1.

**Cause.** An index is a cache, which does without a file in silence. Lack of memory for it counts as passing, since a worker tries again.

**Fix.** The import looks whether every pack has its index, and warns if not. Lack of memory is a failure there.

**Tests.** `test_n63_*` and `test_n64_*`.

**Cost.** One look at the disk for each pack.

**Attacked.** A tester imported empty, uniform, sparse and noisy maps, and none got the warning falsely. For N64, `import --for-regions` under rising limits on memory ended with status 1 and left nothing, until it succeeded.
