# V84 (open): a copied map or result whose head is archived is not checked

What remains of [O84](bug-o84-copy-that-may-not-be-read.md).

**How it shows.** A moved bucket lacks a map's cells, and the map's manifest is archived there. The cluster confirms changes, so an operator may delete the original. We used the tests' own bucket.

**Cause.** Only the manifest, or a result's head, says which objects belong to it.

**What was weighed.** No code was written. Without the head, a whole folder cannot be told from a part. Refusing both would stop every change after a move until all archived results had been fetched back.

**Test.** `test_v84_` in `tests/regressions/test_unseen_moves.py`, which is expected to fail.
