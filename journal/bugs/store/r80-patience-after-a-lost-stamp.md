# R80: after a hang that lost a stamp, a node waits long for one that is down

Found by a tester of [H88](h88-first-round-on-a-slow-store.md), whose fix caused it.

**How it shows.** One control node is down. The write of a stamp hangs for 7 s, and is lost. Changes are then refused for 14 s, where it was 1 s.

**Cause.** The round's patience has grown to twice the hang. The live node's quick "no" decides nothing, so the round waits for the other.

**Why it stayed open in 0.3.0.** No fix was tried. Going back to the earlier patience after a "no" might do. H88's fix stays, since a slow store is the commoner fault.

**Fix.** A round still waits for twice its own calls' time, but only until some node has answered no. Setting the patience back after every answer was rejected: with one quick node on a copy and one slow node, no round would ever succeed.

**Test.** `test_r80_` in `tests/regressions/store/test_lost_stamps.py`.
