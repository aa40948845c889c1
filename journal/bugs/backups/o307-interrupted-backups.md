# O307: an interrupted backup leaves a partial file and the node's private keys

**Found by** the independent test of the operator's tools.

**How it showed.** After SIGINT or SIGTERM, a file such as `09a2c3dc.ledger.db.unchecked.part` stays beside the target. `patchcensus-*/tls/` stays in the temporary folder, with `key.pem` and `ledger-key.pem`; only its user can read it. The names are random, so they pile up. A backup that ends leaves nothing.

**Cause.** `as_visitor` and `save_snapshot` in `node/backup.cpp` clean up only when they return. By reading, `store check` leaves the keys likewise.

**Fix.** Both folders are removed by a `Cleanup`, as other outputs are. The copy is made in a folder of its own, so that `etcdctl` cannot write it again afterwards.

**Test.** `test_o307_` in `tests/regressions/backups/test_interrupted_backups.py`.

**Cost.** None: the same copy is made, in another folder.
