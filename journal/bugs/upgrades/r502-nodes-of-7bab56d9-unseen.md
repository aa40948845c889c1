# R502: running control nodes of 7bab56d9 were not seen

Found by the trial `upgrade` of `tests/promises`.

**How it showed.** A node that was upgraded alone did not say that the others run an older release. The check of `ledger take-over` for running members missed them too.

**Cause.** `runs_older_release` tried only the certificate of 0.3.0. 7bab56d9 derives one of its own.

**Fix.** It tries that of each earlier release. They are listed in `src/node/release.cpp`, so the look needs no store.
The test still failed 3 times in 20 on a busy machine, as there was only one look, of 250 ms. So a node without a quorum keeps looking until its release has had one.

**Cost.** One more try for each node that is looked at, which is a further timeout if that node is frozen. Two small files in a control node's `tls` folder.

**Test.** `test_r502_` in `tests/regressions/upgrades/test_releases.py`.
