# P4: an import failed if only its control node could not reach the source

Found by a tester who checked the promises on a cluster under load.

**How it showed.** One control node had a dead proxy. An import by URL that it had accepted stayed there until its deadline.

**Cause.** A node gave its jobs away only all together, and rightly did not do that for one import's source.

**Fix.** Its heartbeat says for how long an import's source has been out of its reach. Another node takes that job after 3 s, and twice as long for each earlier takeover,
but not before the outage has lasted as long as the work that would be lost.

**Test.** `test_p4_` in `tests/regressions/backups/test_takeovers.py`.

**Cost.** An import whose source is away for everybody changes its node up to seven times before the default deadline.

**Second reader.** Took the source away from everybody at several steps of an import. Each ended with the right map if the source came back, and otherwise failed near its deadline.
