# B71: a machine that woke replaced its successor's stamp in the ledger

Found by a tester, in an attack on the fix of [D50](d50-stamp-of-a-paused-machine.md).

**How it showed.** After that, the cluster accepted a snapshot of its store that lacked a confirmed set of regions.

**Cause.** The ledger had one stamp for each node, and any process of that node wrote it without a condition.

**Fix.** Each process has a record of its own. Once it has written that, it removes those that were there before its first stamp, unless they have changed since.

**Test.** `test_b71_` in `tests/regressions/nodes/test_twins.py`, which fails without the fix.

**Cost.** A read and a write of the ledger at each start. The record of a machine that woke stays until its node's next start, and may cost each proof three more requests meanwhile.

**Attacked.** A tester ran the finder's script, and restarted a node six times. One record was left, and older stamps were still refused. It held.
