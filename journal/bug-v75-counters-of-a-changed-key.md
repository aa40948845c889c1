# V75 (open): a flipped counter in the leader can make the sound member leave

What remains of [G23](bug-g23-damaged-snapshot.md), found by a tester of its fix.

**How it shows.** One member is so far behind that it is sent a snapshot. In the leader's database, a bit has flipped in the first revision or the count of puts of a key that was put more than once.
The two outvote the third, which is called damaged and copies the damage. The manual says that the bad disk is the one that is dropped. No answer changed in any run. With a key that was put once, the sound member stays.

**Cause.** No seal covers etcd's counters, and for such a key many values are possible.

**What was tried.** G23's fix checks the counters of a key that was put once. Nothing was tried for the others. We looked for a wrong answer through the first revision of a pending import, which orders it among deletes.
Its record had been put only once, both while it waited and while it ran, so it was checked.

**What was weighed, and not built.** A member could hash an earlier revision again, and so see that its own data has changed. The leader would then leave, but its copy and the sound member would differ one against one, and nobody may rejoin members that differ.
Denying a vote in the audit to a member that was sent a snapshot ends in the same tie. Putting the key again would mend the leader from etcd's index in memory, but changes a revision that users hold. The first two turn a needless rejoin into a lasting loss of a node.

**Test.** `test_v75_` in `tests/regressions/test_forgetful_members.py`, which is expected to fail.
