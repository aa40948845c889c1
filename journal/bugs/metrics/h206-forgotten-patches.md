# H206: `--mmu-fill neighbour` did not end on a speckled map

Found by the independent test of the promises.

**How it showed.** On 4,000 x 4,000 cells with 5% of specks, it was stopped after 30 s of processor time, and on a cluster after five minutes. The same specks on 4,200 x 4,200 took seconds.

**Cause.** A patch that reaches no seam between packs must be followed through all its tiles. If those held over 32 MiB, `PatchFinder` dropped them, and with them the answer. The sieve then asked again for the next piece.

**Fix.** The answers of searches through more than four pieces outlast the tiles, for up to 524,288 pieces. That is twice as many as the rims of one pack's tiles can have. Keeping a pack's tiles instead would take hundreds of megabytes on noise.

**Test.** `test_h206_` in `tests/regressions/metrics/test_speckled_maps.py`, which limits processor time.

**Cost.** Up to about 30 MB for each thread, by estimate, and one look-up for each piece that is followed.
