# W20: a control node that started anew left two zombies

Found by a tester of the fix of [W5](../jobs/w5-hung-step.md), which had caused it.

**How it showed.** After each renewal, the dead etcd and NATS server stayed in the table of processes.

**Cause.** The kernel kills them as their parent executes itself anew, but the new life did not know them, and never collected them.

**Fix.** A node begins by collecting whatever children it has. It gives them a second to end, so their ports are free too.

**Test.** `test_w20_` in `tests/regressions/nodes/test_renewals.py`. It is the first that renews a control node, and takes 80 s.

**Cost.** A node that inherits a living child, as from a shell that executes it, starts a second later.
