# S108, K107: a `credential_process` that hung was blamed on a mount

Found by the independent test of buckets and deployment.

**How it showed.** After 15 s, `store check` said that a call to the store seemed to hang.

**Cause.** The first search for keys showed no sign of life, and may take a minute.

**Fix.** It shows life, so [its own error comes](../../finding-keys.md), which names the process.

**Test.** `test_s108_` in `tests/regressions/nodes/test_operating_on_a_bucket.py`, and `KeyRenewal.ASlowFirstSearchIsNoHangOfTheStoreAndOnlyItIsAwaited`.

**Cost.** The first error takes 60 s in place of 15.
