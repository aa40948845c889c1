# C13: a local node whose port was taken while it was down could not start again

Found by an outside reviewer of 0.2.0.

**How it showed.** Now and then a test, or the fault story `flips`, restarted a node and found that another test's cluster had its port. `cluster up` could not help.

**Cause.** Each cluster drew its ports at random from those that were free, and a dead node's are. Ports changed only while all control nodes were down.

**Fix.** There are two parts.

- Ports are handed out in turn, by a counter in `/tmp/patchcensus-ports-UID`. So a user's clusters come upon each other's ports only after some 1,900 further
  clusters, however the nodes are restarted. The ports stay free to bind. Where the kernel's range for outgoing connections begins low, ours lies above it if there is room.
- If some other program has taken a dead node's port, `cluster up` restarts the cluster with another.

**Tests.** `Ports.OfANodeThatIsDownAreNotGivenToTheNextClusters` and `test_up_gives_a_dead_node_another_port_while_the_others_run`.

**Cost.** That `up` waits 3 s for the port, and then the whole cluster is away for a restart, because nodes read each other's addresses only as they start.
`cluster start` never restarts other nodes, so it still needs the port.

**Second reader.** Took the API, ledger or peer port of a dead node four times under load. `up` carried on each time, and all 279 acknowledged jobs ended as done.
