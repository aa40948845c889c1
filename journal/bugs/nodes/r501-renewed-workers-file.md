# R501: a renewal dropped the edits of `worker.json`

A [lead](../../leads-about-the-store.md) from the independent test of the operator's tools.

**How it showed.** After `cluster init --renew`, the workers had lost their own folder, path to the store, addresses, cores and cache. Their own S3 keys gave way to those of the control nodes.

**Cause.** The renewal read only a control node's file, and derived the workers' from that.

**Fix.** It also reads the `worker.json` beside that file, or the one of `--worker-file`. The new one keeps its name, folder, store and addresses, and the settings that workers act on.
New keys for the workers, and new addresses, still replace the old. The command names each value that it has kept. If it finds no such file, it asks for one.

**Cost.** A renewal from a control node's file alone now needs `--worker-file FILE` or `--worker-file none`. The command cannot tell an outdated `worker.json` from an edited one, and keeps the values of both.

**Tests.** `tests/regressions/nodes/test_renewed_workers_file.py`.
