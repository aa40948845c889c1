# C20: another cluster's backup could take over a store

Found by an outside reviewer of 0.2.0.

**How it showed.** `ledger restore` and `take-over` both accepted it, and the store then answered to the other cluster's tokens.

**Cause.** The ledger did not hold its cluster's id.

**Fix.** It is written at the founding, or at the first start after an upgrade. Every check of a ledger's files compares it: at a restore, at a take-over, and before a disk votes.

**Tests.** `test_another_clusters_ledger_is_refused_...` in `tests/cluster/test_foundings.py`, and the case of C20.

**Cost.** One more key. A backup of 0.2.0 names no cluster, and is still accepted by any.

**Second reader.** Another cluster's whole folder was refused, by `take-over` and by `restore --from-disk --accept-loss`.
