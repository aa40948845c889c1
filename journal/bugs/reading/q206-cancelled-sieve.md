# Q206: a cancel did not stop the sieve

Noted by the independent tests that found H206 and Q204.

**How it showed.** A worker went on with `--mmu-fill neighbour` on a checkerboard after its job was cancelled.

**Cause.** The sieve runs inside a read of cells, where no leaf's watch reaches. Nor did the tree of whole patches have one.

**Fix.** They ask whether their thread's work is still wanted: for each tile, and each patch that is followed. A cancel then still took up to 2.9 s, since within a tile each small patch
walked its whole chain of largest neighbours. A chain now stops where it meets an earlier one.

**Test.** `test_the_sieve_ends_with_its_job` in `tests/regressions/jobs/test_abandoned_work.py`.

**Cost.** Not timed. It adds one look at a flag for each tile, and for each patch that is followed.
