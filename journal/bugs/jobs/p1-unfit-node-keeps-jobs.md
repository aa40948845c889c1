# P1: a control node that could end no job kept them all while clients used it

Found by a tester who checked the promises on a cluster under load.

**How it showed.** One control node could not write results to the store, and was sent five small jobs a second. All its jobs stayed pending beside two healthy nodes.

**Cause.** Such a node gives its jobs away by stopping its heartbeats. But it still accepts jobs, and each new one counted as a sign of life for all the older ones.

**Fix.** New jobs stand in for a heartbeat for 3 s at most, which covers a burst. After that each job is judged by the heartbeats and its own record alone.

**Tests.** `test_p1_` in `tests/regressions/backups/test_takeovers.py`, and `SilenceTest.NewJobsDoNotStandInForHeartbeatsForLong`.

**Cost.** A node that goes on accepting jobs, but is too busy to send a heartbeat for 3.6 s, loses its older jobs, and their work is done again.

**Second reader.** With 503 for its results, a node kept no job for over 4 s. When those writes hung, it kept them for 104 s and more, where 0.2.0 took 18 (P26).
