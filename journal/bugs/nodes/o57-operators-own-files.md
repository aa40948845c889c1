# O57: the operator's commands replaced files that were not theirs

Found by a tester of the operator's tools.

**How it showed.** `cluster up` replaced another program's `cluster.json`, and `cluster init` a `ca.pem`. `ledger restore` deleted a folder `restored/` with the backup in it. `ledger backup --overwrite` replaced a link, and left its target stale.

**Cause.** Each took a name for proof that the file was its own.

**Fix.** A new cluster refuses a folder that has any file which it would write. A restore refuses to remove a folder that it has not filled, or that holds the backup. A backup follows links, and refuses a pipe or a device.

**Tests.** `test_o57_` in `tests/regressions/outputs/test_users_own_files.py`. All six cases fail with the fix taken out.

**Cost.** If a first `init` or `up` is cut off between its files, those must be removed by hand.

**Attacked.** A tester ran `up` after five kinds of failed first start, which held. A backup followed a stranger's link ([G51](../backups/g51-backup-through-a-strangers-link.md)).
