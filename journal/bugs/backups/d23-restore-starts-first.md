# D23: a left-over restore answered if its node started first

Found by a tester of the fixes.

**How it showed.** One node had restored an older backup, and another took over from a newer one. Started before the others, the first gave 404 for a job that was done.
So it did if nobody took over, and the others simply went on.

**Cause.** The fix of [R20](r20-leftover-restore.md) looked only for other control nodes that run.

**Fix.** A restore notes the store's highest mark. Unless it is a rehearsal, the node answers 503 once the store has a later mark.
What the node has found stays on its disk, and so does the sight of another control node.

**Test.** `test_d23_` in `tests/regressions/backups/test_later_restores.py`.

**Cost.** Such a node lists the marks once a second, and answers nothing while it cannot. If the store was away during the restore, the look takes `--rehearsal` or another restore.

**Attacked.** A tester looked twice at a restore, and restored while the store refused or hung; both held. A node with a new disk still answered from its backup after the others had gone on (F51).

**What failed.** At first there was an exception for a new machine that looks at a backup while the cluster runs elsewhere. Testers of the fixes made a member pass for one,
with a new disk (F51) and with a backup from before a move (G54). So that look now takes `--rehearsal`, as it does in `test_restore_rehearsal.py`.

**Checked.** A second reader found `test_restore_rehearsal.py` as strict about a rehearsal. It no longer shows that a node without `--rehearsal` writes nothing to the store, so `test_d23_` now does.
`test_d23_` now always has a new disk; its former cases, with the node's own disk, were run and passed. So did G54's case, and two looks from a new machine once the cluster had stopped.
