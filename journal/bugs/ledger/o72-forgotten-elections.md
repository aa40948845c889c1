# O72: an old disk that had forgotten only elections lost acknowledged jobs

Found by a tester of the operator's tools. Version 0.2.0 has it too.

**How it showed.** A and C were cut off from B and the store, and held a few elections. C came back beside B on a disk from before those, and the two acknowledged jobs. When A returned, it won B's vote, and the jobs were gone.
A clone of C did the same, which [D51](d51-cloned-node.md) had left untried.

**Cause.** No mark could be written for those elections, so the old disk reached its mark. B and C then committed in a term below A's, and Raft prefers the log with the later term.

**Fix.** A node that starts while the others have no quorum first skips some hundreds of terms beyond the marks (`TermSkipper`). What it helps to confirm is then later than anything that it forgot.
A node that returns with entries of the forgotten terms cannot follow, and rejoins as a learner after 20 s, or after 140 s if it cannot be told from a sound one ([U71](u71-needless-rejoin.md)). On five nodes, two such nodes gave stale answers, which was [U70](u70-two-stale-members.md).

**Test.** `test_o72_` in `tests/regressions/ledger/test_forgetful_members.py`, which fails without the fix. The tester's script held with an old disk and 3 elections, and with a clone and 25.

**Cost.** A start asks the others whether they have a quorum, which takes a second for each that is silent. If they regain one just then, there is one more election.

**Limits.** The skip is 450 terms at first. It shrinks to 100 after 3,000 starts without a quorum, and now to no less than 40, until the next restore or repair. More unmarked elections than that still defeated it.
So did two sides that both start on a store that takes no writes, and so cannot [note their skips](u72-unmarked-skip.md).

**What failed.** The skip alone kept the jobs, but the returning node stayed useless for minutes, or for good if it had kept running. Comparing logs with marks afterwards comes too late, since Raft has chosen by then.

**Attacked.** A tester ran the finder's script with an old disk and with a clone. For five minutes under load, two or three nodes were also killed at a time, and the one that had missed a skip had to form the next quorum. No job was lost, no node had to rejoin, and jobs were accepted again within 9 s.

Another tried cold starts of 1, 3 and 5 nodes, kills and torn logs at the write, full and read-only disks, a segment's end, learners, restores, and 0.2.0 in both directions. The write held in all of them. The finds were U70, U71 and U72, in which one more reboot brought the loss back.
At a load of 100, a cold start of three nodes took 2.0 s against 1.3 s without the fix (medians of 7). At a load of 190 it took 9.4 s, against 3.6 s at 16eb12af (medians of 6). A node that restarts while it is cut off forces an election when it returns, and no job then waited over 1.9 s.
Another tester reproduced its limits: [V70](v70-terms-that-nobody-noted.md), which ended most of them.
