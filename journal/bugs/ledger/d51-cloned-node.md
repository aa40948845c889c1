# D51: a control node and its clone were in two quorums

Suspected by a reader of the fix of [Z9](z9-twin-machines.md), and then reproduced.

**How it showed.** C was paused and cut off together with A. A clone of its disk was started beside B, as when a virtual machine fails over. Then C woke. Both pairs reached the store, and both confirmed changes.

**Cause.** The clone's log reached the node's mark, so it voted as the same member.

**Fix.** Before it votes, a process puts a *claim* on its node into the store, and then reads the marks again. A proof writes the marks, and then reads the claims. It fails if it rests on a process
whose claim is not the latest. That process stops its member, and comes back only as a learner.

**Limits.** Until the old machine has read the store, its etcd still votes. Nothing is confirmed with that vote. But if its side held more elections than the other, its log won when the two met again,
which was [O72](o72-forgotten-elections.md). Raft cannot be made safe against two voters of one name, and a clone cannot tell itself from a node that has restarted.

**Test.** `test_d51_` in `tests/regressions/nodes/test_twins.py`.

**Cost.** A put and a listing at each start, and one empty object for each control node. The answers between control nodes have a new tag.

**Attacked.** A tester cut two sites apart, and let the old machine's side hold more elections. It did not hold: if the clone was down when the sites met, that log won and acknowledged jobs were lost (O72). An old disk does the same.
