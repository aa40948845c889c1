# Z7: `cluster up` ignored new S3 keys

Found by a tester of the operator's manual.

**How it showed.** On a used folder it exited with 0, and went on with the old keys.

**Cause.** Those options were read only at the first start.

**Fix.** Those that are typed are taken at any start from down, and refused if they would change a running cluster. Keys that are only in the environment replace none, since they may be for another bucket.

**Test.** `test_z7_` in `tests/regressions/nodes/test_operator_commands.py`. The fix cost nothing.

**Second reader.** A secret without its key is refused. Wrong keys are not tried first: they replace the good ones, and `up` fails with the store's reason.
