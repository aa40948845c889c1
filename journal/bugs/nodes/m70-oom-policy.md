# M70: under systemd, a sandbox that was killed for memory would restart its node

Found by a tester who read the units.

**Cause.** By default, systemd stops a unit when the kernel kills any of its processes for memory. So one job would have cost a node all its others.

**Fix.** `OOMPolicy=continue` in both units. A node that is killed itself is still restarted.

**Test.** `test_m70_` in `tests/regressions/nodes/test_shared_machines.py` reads the units. Neither the bug nor the fix was run under systemd. The fix cost nothing.

**Attacked** by a tester: the test fails with the earlier units, and `systemd-analyze verify` knows every setting of the new ones. They were not run under systemd.
