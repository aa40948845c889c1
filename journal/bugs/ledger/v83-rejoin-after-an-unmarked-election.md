# V83: a sound member whose last term was never marked may give up its vote

What remains of [U71](u71-needless-rejoin.md), whose developer named it.

**How it shows.** C stops between an election and its mark. The others skip terms, and C's etcd is then kept from them for 20 s. C rejoins as a learner, where another sound member would be restarted and have 140 s.
No data can be lost by that, since a node rejoins only through a quorum of the others. But until it has caught up, the ledger stands still if one of them fails.

**Cause.** A log that ends in a term that was never marked for it is taken as a sign of forgotten elections. Only the leader's log could tell, and etcd does not show it.

**Fix.** That sign now counts only while the other members receive messages from this one. A member with forgotten terms keeps answering its leader, and one that is cut off does not.

**What was rejected.** Without the sign at all, a member that does hold forgotten terms would be of no use for 140 s, which is the same risk for longer.

**Limits.** Such a sound member still rejoins early if it is in touch with the leader but needs over 20 s to catch up, or gets back in touch just as the 20 s end.

**Test.** `test_v83_` in `tests/regressions/ledger/test_forgetful_members.py`.

**Cost.** Before it gives up its vote, a member reads the others' metrics twice, six heartbeats apart. Nothing in normal running.
