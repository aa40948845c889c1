# D81: nodes that start while the store is away keep no true ceiling on elections

Found by a tester of [V70](v70-terms-that-nobody-noted.md), whose fix it limits.

**How it shows.** With the store away, A and C were restarted, and held 91 elections where a skip passed 49. C returned on an older disk, and confirmed a job with B in an earlier term than A's.
Once A was back, the job got 503 for the 60 s that we waited. No loss was seen, but it is V70's way to one. With fresh terms it should take repeated restarts and some 450 elections in one outage.

**Cause.** Such a node has never read the store's terms. Its ceiling is 112 terms beyond the one in which it joined.

**Fix.** Until it has read the store, a member stays only for the term of the quorum that it joined, and stops at the first election. It may then join again, but only through a quorum of the others. So the terms
rise only while some node that knows the ceiling goes on, and that one stops there. A member's first term is no longer taken for another node's skip, which had raised its ceiling.

**What was rejected.** A lower allowance is no bound, since each restart grants it again. A node that stayed a learner would hold no vote at all, but then two good disks would not always be a quorum ([D83](d83-promotion-not-on-disk.md)).
If it did not rejoin at all, one restart in an outage would end all reads. The longest election timeout that etcd takes is 50 s, and a member campaigns at once when it is handed the lead.

**Cost.** If a node has been restarted in an outage, and the leader then stops, the ledger waits for the store. Reads had ended anyway while that leader was down, but they no longer come back with it.

**Limits.** etcd cannot be told to sit out an election, so the node stops it just after one. It looks five times a second, and a quarter of a skip is left for that.

**Found on the way.** After a restore, no node could rejoin during an outage: it asked for a quorum of generation 0, which is what an unread store seems to have. Worse, a restored disk could have been set aside
for a former ledger that still ran. The node now asks for the generation of its own disk.

**Test.** `test_d81_` and `test_a_node_of_a_restored_ledger_` in `tests/regressions/requests/test_unnoted_terms.py`.
