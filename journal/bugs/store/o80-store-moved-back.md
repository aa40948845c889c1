# O80: a store that was moved back to where it had once been was not checked

Found by a tester of the checks on a moved store.

**How it showed.** The store moved to a second folder, and jobs ran there. It was then synchronised back without `results/`. The cluster confirmed changes on the first folder, and a result got 500.

**Cause.** Any record of the ledger that named this store excused it, and a node that had written nothing since the first move still had such a record.

**Fix.** A node that had to compare its store notes that in the ledger with its first change (`stamps/moved`). Only records from then on excuse a store.

**Tests.** `test_o80_a_store_` in `tests/regressions/store/test_unseen_moves.py`, which fails without the fix. `test_o80_nodes_` is the other side.

**Cost.** Nodes that reach one store at different endpoints see it as two. Such a node now compares the store at its start if it has written nothing since another node's comparison. If an object is lost just then, it refuses changes until that is mended.

**What was rejected.** Counting only the newest record would have made those nodes compare it at nearly every start. The first fix came close to that, which was [D80](d80-restart-taken-for-a-move.md).

**Attacked** by a tester, who found D80 in the first fix. With the second, a node that kept running on the first store through both moves confirmed a change there, and so excused it for the others (D84).
