# H403: a control node on a copy of another's disk could stop the cluster

Found by the independent test of the cluster under faults.

**How it showed.** In 2 of 3 runs, no job was accepted for a minute, although two nodes had their own good disks.

**Cause.** Two etcds ran as one member.

**Fix.** That of [H402](h402-exchanged-disks.md), with its limit.

**Test.** `test_h403_` in `tests/regressions/ledger/test_exchanged_disks.py`.

**Cost.** None beyond that of H402.
