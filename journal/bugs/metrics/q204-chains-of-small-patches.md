# Q204: `--mmu-fill neighbour` did not end where equal small patches form long chains

Found by the independent test of the fix of [H206](h206-forgotten-patches.md).

**How it showed.** A checkerboard of 512 x 512 cells took 28 s, and one of 1,024 was stopped after 79 s.

**Cause.** Each small patch followed its whole chain of largest neighbours again, and searched that chain at each step. Among equals, it leads to the map's first cell.

**Fix.** Each patch of a chain remembers its end. A checkerboard of 1,200 x 1,200 takes 6 s.

**Test.** `test_q204_` in `tests/regressions/metrics/test_chains_of_small_patches.py`.

**Cost.** A few bytes for each patch that is followed.
