# R80 (open): after a hang that lost a stamp, a node waits long for one that is down

Found by a tester of [H88](bug-h88-first-round-on-a-slow-store.md), whose fix caused it.

**How it shows.** One control node is down. The write of a stamp hangs for 7 s, and is lost. Changes are then refused for 14 s, where it was 1 s.

**Cause.** The round's patience has grown to twice the hang. The live node's quick "no" decides nothing, so the round waits for the other.

**Why it is open.** No fix was tried. Going back to the earlier patience after a "no" might do. H88's fix stays, since a slow store is the commoner fault.

**Test.** `test_r80_` in `tests/regressions/test_lost_stamps.py`, which is expected to fail.
