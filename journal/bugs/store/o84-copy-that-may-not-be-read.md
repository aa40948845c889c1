# O84: a copy whose maps might not be read passed for whole

Found by a tester of the checks on a moved store.

**How it showed.** A moved bucket lacked a map's cells, and answered `AccessDenied` for its manifest. The cluster confirmed changes there.

**Cause.** Every denial was taken for an archived object, and excused the whole map or result.

**Fix.** Only the bucket's own word for an archived object does that. After any other denial, changes get 503 with the bucket's answer until the check can go on.

**Test.** `test_o84_` in `tests/regressions/store/test_unseen_moves.py`, which fails without the fix.

**Cost.** One object with wrong rights holds up all changes after a move. What an archived object hides is [V84](v84-archived-head-of-a-copy.md).
