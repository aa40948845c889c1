# H605: clocks still decide for a pending job whose zones are in the trash

Found by the independent test of the cluster. It is what is left of [H602](h602-clocks-in-an-upgrade.md), and is open.

**How it shows.** On 7bab56d9, a map is imported while the control node's clock is two hours ahead, and the clock is then set right. A job takes that map as zones, and the map is deleted.
After the upgrade, the job fails with "Its map of zones is gone". With a true clock it is done. That breaks promise 18.

**Cause.** The job holds only the name. A record in the trash does not say at which revision it got that name, so `records_of` compares the times of the import and of the job.
By our reading, a replaced map and a named set fare alike, and the legend of the wrong version may be checked. We ran only the deleted map.

**Not tried.** The first item of that name to enter the trash after the job's revision should be the version that the job took, unless that one was purged and collected.

**Test.** `test_h605_` in `tests/regressions/upgrades/test_clocks_in_an_upgrade.py`, which is expected to fail, with a control case.

## Since 0.4.0

The code that this page describes has gone: [a running cluster now upgrades only from 0.4.0](../../old-programs.md).
