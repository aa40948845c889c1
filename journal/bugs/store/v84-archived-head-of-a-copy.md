# V84: a copied map or result whose head is archived is not checked

What remains of [O84](o84-copy-that-may-not-be-read.md).

**How it shows.** A moved bucket lacks a map's cells, and the map's manifest is archived there. The cluster confirms changes, so an operator may delete the original. We used the tests' own bucket.

**Cause.** Only the manifest, or a result's head, says which objects belong to it.

**What was weighed.** No code was written. Without the head, a whole folder cannot be told from a part. Refusing both would stop every change after a move until all archived results had been fetched back.

**Fix.** An archived object is now a loss that [the check](../../store-check.md) names. An operator fetches it back, or accepts it.

**Test.** `test_v84_` in `tests/regressions/store/test_unseen_moves.py`.

**Cost.** A copy with an archived head is refused until an operator has fetched that back or accepted it.
