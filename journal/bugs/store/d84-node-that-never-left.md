# D84: a node that stayed on the first store did not check it when the others came back

Suspected by the developer of [O80](o80-store-moved-back.md), and reproduced by a tester.

**How it showed.** C ran on while A and B moved to a second store, ran jobs, and moved back without `results/`. They refused, but C confirmed a change. Its record excused the store for them too, and a result got 500.

**Cause.** A process compared a store only when it first saw it.

**Fix.** A running node also compares its store once the ledger notes a later move to another one. It does so again if the store has meanwhile lacked a stamp.
Such a comparison is not noted as a move, or nodes with endpoints of their own would set each other off.

**Test.** `test_d84_` in `tests/regressions/store/test_unseen_moves.py`, which fails without the fix.

**Cost.** Where nodes reach one store at different endpoints, each compares it once more after another has noted a move, and confirms nothing meanwhile. If an object is lost just then, it refuses changes until that is mended.

**Attacked** by a tester: one node got another endpoint of the same slow bucket. From its first change, the other two confirmed nothing for 14 s, and then went on.
If an object was lost between its check and that change, both refused changes, where the earlier program went on (M82). The one that was asked again accepted once the object was back. The test fails with the earlier program.
