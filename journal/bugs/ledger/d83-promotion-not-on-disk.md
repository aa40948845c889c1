# D83: two good disks formed no quorum if one had just rejoined

Found by a tester.

**How it showed.** C rejoined while the store was away. All nodes were killed 3 s after it had its vote, and B and C then waited for a quorum until A was started. Nothing was lost.

**Cause.** C's promotion was the log's last entry, and etcd writes to its disk that an entry is committed only with the next one. So both should have taken C for a learner. We saw that more entries help, and not etcd's own view.

**Fix.** A node that has been promoted commits one more entry, which changes no record.

**Test.** `test_d83_` in `tests/regressions/requests/test_unnoted_terms.py`, which fails without the fix.

**Cost.** One entry for each rejoin. If all nodes die between the two entries, the rejoin was not over, and the third node is still needed.

**Attacked** by a tester: all three nodes were restarted in turn with the store away. They then took changes, and two of them served a result after all were killed.
The test fails with only this fix taken out. It passed once with the program at d9d0c2d3.
