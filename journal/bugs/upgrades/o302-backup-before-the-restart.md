# O302: once the new package is installed, a running 7bab56d9 cannot be backed up

**Found by** the independent test of the operator's tools.

**How it showed.** Between the install and the restart, `ledger backup`, which the nightly timer runs, exits with 3: "The ledger has no quorum of members that agree; start the control nodes". The cluster is healthy. With 0.3.0 running, the backup works. `store check` fails on both, and also says to start the control nodes.

**Cause.** As the tester read it, etcd's certificate is derived from the release and the format (`secret_of_release`). `back_up_ledger` falls back only on the certificate of 0.3.0 and earlier, although its comment says that the backup must go on in this time. The format went from 45 to 46, and each later release will do the same.

**Fix.** The store's note `release_` names the release that last had a quorum. The backup derives that one's certificate, so this holds for later releases too. `store check` says that another release runs.

**Test.** `test_o302_` in `tests/regressions/backups/test_backup_before_the_restart.py`.

**Cost.** A backup that its own certificate does not let in lists the store's notes, and tries each noted release. Not timed.
