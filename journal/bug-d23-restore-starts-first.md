# D23: a left-over restore answered if its node started first

Found by a tester of the fixes.

**How it showed.** One node had restored an older backup, and another took over from a newer one. Started before the others, the first gave 404 for a job that was done.
So it did if nobody took over, and the others simply went on.

**Cause.** The fix of [R20](bug-r20-leftover-restore.md) looked only for other control nodes that run.

**Fix.** A restore notes the store's highest mark. Unless it is a rehearsal, the node answers 503 once the store has a later mark.
A new machine at a new address may look at a backup while the cluster that it is to replace runs elsewhere, so there only a later generation counts. What the node has found stays on its disk, and so does the sight of another control node.

**Test.** `test_d23_` in `tests/regressions/test_later_restores.py`.

**Cost.** Such a node lists the marks once a second, and answers nothing while it cannot. If the store was away during the restore, the look takes `--rehearsal` or another restore.

**Attacked.** A tester looked twice at a restore, and restored while the store refused or hung; both held. A node with a new disk still answered from its backup after the others had gone on (F51).

**What failed.** At first any node without a ledger of its own passed for such a new machine. A tester of the fixes replaced a node's disk, and it answered again (F51). Now the backup's list of members tells.

A second tester found that this held, except for a backup from before the cluster had its present addresses (G54).
