# H105: a good disk among old ones took 140 s to vote

Found by the independent test of load and faults.

**How it showed.** Two control nodes came back on disks that were copied while the bucket was away, and went on. The third, with its own disk, voted only after 140 s. Nothing was lost.

**Cause.** It had applied entries that were never confirmed, and that the others had done without. etcd cannot take those back, so the node must rejoin. It did that at once only after a forgotten election, and otherwise after three restarts of 20, 40 and 80 s.

**Fix.** It also rejoins after the first 20 s if the others hear it, and its log ends before their skip, beyond its mark, and where it ended at the start.
The report proposed this without the last condition. A member that is only slow would then lose its vote too.

**Test.** `test_h105_` in `tests/regressions/ledger/test_good_disk_among_old_ones.py`.

**Cost.** Such a member rejoins, so it copies the whole ledger and has no vote meanwhile. That was not timed.
