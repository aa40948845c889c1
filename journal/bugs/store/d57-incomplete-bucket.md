# D57: an incomplete copy of a bucket passed beneath running nodes

What was left of O24 ([G21](g21-incomplete-copy.md)), which a tester of the fixes found.

**How it showed.** The bucket's address came to mean a copy that had all stamps and lacked a map. Running nodes confirmed changes there.

**Cause.** To save a request, only a node that had just started, or was in doubt, looked at when the bucket's identity was written.

**Fix.** Every round of the proof does, beside its other checks. A replica that keeps the objects' times is [R70](r70-replica-with-the-same-times.md).

**Test.** `test_d57_` in `tests/regressions/store/test_proof_corners.py`.

**Cost.** One more listing in each round, at the same time as the others.

**Attacked.** A tester changed the times of a complete bucket eight times beneath three nodes with jobs. Nothing was refused.
