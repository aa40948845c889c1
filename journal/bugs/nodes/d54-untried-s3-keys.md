# D54: `cluster up` replaced good S3 keys with wrong ones

Noticed by the second reader of [Z7](z7-new-s3-keys.md).

**How it showed.** A mistyped key went into the cluster's files, which may have held the only copy of the good one. Then `up` failed.

**Cause.** The files were written first.

**Fix.** With changed options for S3, `up` first reads the store's identity, with the control nodes' key and with the workers'. It does not try their rights to write.

**Test.** `test_d54_` in `tests/regressions/nodes/test_operator_commands.py`.

**Cost.** Those options cannot be changed while the store is away.

**Attacked.** A tester gave an endpoint that does not answer, and then good new keys for both roles. It held.
