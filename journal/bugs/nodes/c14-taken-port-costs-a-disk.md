# C14: a port that was taken for a moment made a node delete its good ledger

Found by an outside reviewer of 0.2.0.

**How it showed.** A node started while its peer port was in use, left the ledger and deleted its data. With one more node down, the cluster waited although no disk had failed.

**Cause.** Any two exits of etcd counted as damage, and the data went before the new member had run.

**Fix.** An exit counts against the disk only if both ports are free and etcd does run on an empty folder. Old data stays as `ledger.former` until the new member votes.

**Tests.** The first three in `tests/cluster/test_keeping_disks.py`, and the case of C14.

**Cost.** A rejoin needs room for two copies of the ledger. Without that room the old one is deleted, as before, once a quorum has taken the node back.

**Second reader.** Took either port of a restarting node at random, amid lost disks and outages of the store, under load. Nothing was lost, and the ledger healed each time.
