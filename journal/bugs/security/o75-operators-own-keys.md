# O75: a cluster on a folder handed out the operator's own AWS keys

Found by a tester of the operator's tools.

**How it showed.** `cluster init --store FOLDER` copied `AWS_ACCESS_KEY_ID` and `AWS_SECRET_ACCESS_KEY` from the environment into `worker.json`, and said nothing.

**Cause.** The options take those variables whatever the store is, and the warning was only for a bucket.

**Fix.** Without a bucket or `--s3-endpoint`, no node can use keys, so none are kept. The warning now comes whenever `worker.json` has the control nodes' keys.

**Test.** `test_o75_` in `tests/regressions/nodes/test_shared_machines.py`.

**Cost.** Whoever adds an endpoint later must give the keys then.

**Attacked.** A tester read the change and ran the finder's script, and found no fault.
Another ran `init` with and without an endpoint or workers' keys. The operator's key was written only with an endpoint, and then with the warning.
