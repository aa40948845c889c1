# R20: a restore that was only looked at answered the cluster's clients

Found by a tester of backups and restores.

**How it showed.** Another node took over, and all were started. The first served its old backup: a done job got 404, and a revoked token 200.

**Cause.** A node with the folder `restored/` always served from it.

**Fix.** Unless it is a rehearsal, it answers 503 with the remedy once another control node's member runs. It looks ten times a second.

**Test.** `test_r20_` in `tests/regressions/backups/test_unfinished_restores.py`.

**Cost.** None.

**Second reader.** Beside running nodes, every read of the cluster's data got 503, and the manual's restore with a look in between still works. Found [D23](d23-restore-starts-first.md): a node that starts before the others still answers.
