# O303: `ledger backup --overwrite` replaces the file of its own `--config`

**Found by** the independent test of the operator's tools.

**How it showed.** `ledger backup --config control-0.json --overwrite control-0.json` exits with 0. The node's keys and settings are gone, and a snapshot is in their place. With another target, the file stays.

**Cause.** `add_backup` in `cli/control_command.cpp` does not compare the target with the file of `--config`.

**Fix.** The target may be neither that file nor one in the ledger's folder.

**Test.** `test_o303_` in `tests/regressions/backups/test_backup_over_its_config.py`.

**Cost.** None but a comparison of paths. Only targets that would destroy the node's files are refused.
