# O76: a former ledger showed an import as done after the take-over

Found by a tester of the operator's tools.

**How it showed.** An import's last read of its map was slow, and so were the nodes' listings of `ledger/`. `take-over` returned meanwhile. All three former nodes then showed the job as `done`,
though the new ledger knew neither the job nor the map. The same happened beside a node that was about to go on alone ([O58](o58-notes-of-a-former-ledger.md)), and beside clones (D51).

**Cause.** A job's proof comes before its end is committed. The end was shown once its marks were written, and nothing looked at the store after that write.

**Fix.** Marks count only after a later listing has shown that the ledger still owns the store, and that nobody goes on alone (`Prover::mark`). If that listing shows a newer claim for a process of the last proof,
or the node doubts its store, it needs a new proof. The same holds for what a node tells the others about the marks.

**Limits.** That look writes no stamp. So it would not notice if this node's store had been swapped for a copy since the last proof, in the moment of the take-over. That was [V74](v74-copy-during-a-take-over.md), since which a proof always follows the look.

**Test.** `test_o76_` in `tests/regressions/requests/test_late_ends.py`.

**Cost.** One more listing before an end or a new map is shown, which all that end together share, and about one a second while the ledger changes. A node that doubts its store shows an end only once another node has vouched for it, a second or two later.

**Attacked.** A tester ran the finder's script, and took the bucket away after a job had ended. All three nodes went on showing that end. It held.
