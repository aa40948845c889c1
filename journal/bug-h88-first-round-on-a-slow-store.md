# H88: the first round of a proof on a slow store was always given up

Found by a run of the whole suite, in which `test_g5_a_slow_store_still_takes_jobs` failed.

**How it showed.** With 1.5 s for each call to the store, six submissions in a row got 503. In other runs the fifth was the first to succeed, so the test had little room.

**Cause.** A node waited 1 s for the others, and doubled that only after a round had failed. Each failure also added checks to the next round.

**Fix.** It now waits at least twice as long as its own calls of that round took. The third submission then succeeded in four runs of four. The old test's limits are unchanged.

**Test.** `test_h88_` in `tests/regressions/test_proof_corners.py`.

**Cost.** After a slow call, a node may wait up to 16 s for others that are down before it says so.
