# C6: a rehearsal with a bad backup threw the real control node out

Found by an outside reviewer of 0.2.0.

**How it showed.** `ledger restore` failed, and the next line of the documented steps started a full `control-0` on an empty disk. The two threw each other out six times in 15 s.

**Cause.** A node that rejoins removed the member of its name without asking whether that one runs.

**Fix.** A node first asks its own address, and does not start if a member answers there. That also stops an old machine that boots after it was replaced.
`control --rehearsal` starts only on a restored ledger, which covers the time when the real node is down.

**Tests.** `test_a_second_node_of_the_same_name_does_not_start` in `tests/cluster/test_keeping_disks.py`, and the case of C6.

**Cost.** One more request at each start of etcd, and one more word in the steps of a rehearsal.

**Second reader.** Eight restarts at once after SIGKILL were not taken for a twin. A restore that fails leaves an earlier one in place, which `take-over` then uses (R23).
