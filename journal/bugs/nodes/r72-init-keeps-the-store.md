# R72: an `init` that failed kept the store for a cluster that never existed

Suspected by a tester of the operator's tools, and then reproduced.

**How it showed.** `cluster init` could not write its folder. The next try was told that the store belongs to another cluster.

**Cause.** The store is claimed before the files are written.

**Fix.** `init`, and `up` for a new cluster, withdraw the claim if the files cannot be written.

**Test.** `test_r72_` in `tests/regressions/nodes/test_failed_starts.py`. It fails without the fix, which cost nothing.

**Limits.** A command that is killed between the two steps still leaves its claim. Empty the store then.

**Attacked.** A tester let the writes fail part of the way, and let a renewal, an `init` with a given id and a resumed `up` fail too. Only a new cluster's claim was withdrawn. A `ca.pem` that was already written stays, and the next try says to remove it.
