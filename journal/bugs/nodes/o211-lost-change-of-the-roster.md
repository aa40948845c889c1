# O211: a local cluster's roster lost a change

Found when a test of the ledger waited in vain for three nodes to vote, although their logs said that they did.

**Cause.** A writer of `cluster.json` waits one second for its lock, so that a frozen node holds up nobody. On a busy disk the holder is merely slow, and then puts back what the others have changed. We infer this from the logs, since the file had been rewritten by the time we looked.

**Fix.** Each control node reads its entry twice a second, and corrects it. A longer wait for the lock would only make the loss rarer.

**Test.** `test_a_control_node_corrects_what_a_slow_writer_undid_in_the_roster` in `tests/cluster/test_cluster_commands.py`.

**Cost.** Two reads of a small file a second, on each control node of a local cluster. Not timed.
