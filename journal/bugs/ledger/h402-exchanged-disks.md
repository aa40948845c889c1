# H402: two control nodes on each other's disks did not vote again

Found by the independent test of the cluster under faults.

**How it showed.** Neither was ready after a minute, and losing the third node then stopped the cluster.

**Cause.** Nothing said whose member a disk holds. Each node ran the other's, and could not move it to its own address. Each log was also compared with the wrong node's mark.

**Fix.** A node that gets its vote writes its name and the generation to `ledger/owner`. Another node's disk counts as damaged, so both rejoin. If they cannot, they name the mix-up and keep the disks.
A founding makes the file void, so any node can still restore from any disk. etcd's own name for a member would not do, as it takes that from each start's options.

**Tests.** `test_h402_` in `tests/regressions/ledger/test_exchanged_disks.py`.

**Cost.** A new file, which earlier releases ignore. If every node has another's disk, none serves until an operator puts one right.

**What is left.** A disk has no such file until it has voted under this release.
