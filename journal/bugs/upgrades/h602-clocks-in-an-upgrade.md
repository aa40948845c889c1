# H602: wall clocks decided whether a pending job survived the upgrade

Found by the independent test of the cluster.

**How it showed.** A control node's clock was set back between an import and a job with that map as zones. The job was pending in the upgrade, and failed with "Its map of zones is gone". So did one with buffers round a named set.

**Cause.** Such a job holds only the name. `records_of` looked for the last version from before the job by their times.

**Fix.** The ledger's revisions now show that a version has had its name since before the job, and that an item went into the trash after it.
A record in the trash does not say at which revision it got its name. So times still decide if the map or set was also deleted or replaced while the job was pending.

**Test.** `tests/regressions/upgrades/test_clocks_in_an_upgrade.py`.

**Cost.** None. The usual case no longer walks through the trash.
