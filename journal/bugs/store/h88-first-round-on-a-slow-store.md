# H88: the first round of a proof on a slow store was always given up

Found by a run of the whole suite, in which `test_g5_a_slow_store_still_takes_jobs` failed.

**How it showed.** With 1.5 s for each call to the store, six submissions in a row got 503. In other runs the fifth was the first to succeed, so the test had little room.

**Cause.** A node waited 1 s for the others, and doubled that only after a round had failed. Each failure also added checks to the next round.

**Fix.** It now waits at least twice as long as its own calls of that round took. The third submission then succeeded in four runs of four. The old test's limits are unchanged.

**Test.** `test_h88_` in `tests/regressions/store/test_proof_corners.py`.

**Cost.** After a slow call, a node may wait up to 16 s for others that are down before it says so.

**Attacked** by a tester: with one node down, changes were taken again as soon as before the fix, both after a hang of 8 s (0.1 s) and after an outage (0.6 s). But if a stamp hangs for 7 s and is then lost, they are refused for 14 s more, where it was 1 s (R80). The test needs one good try of three, and six of six were good at a load of about 100, but none of two before the fix.
