# M72: the image had no volume for the ledger

Found by a tester who read the `Containerfile`.

**Cause.** A control node's folder was in the container's own layer. Replacing all three containers, as in an upgrade, would have lost the ledger back to its last backup.

**Fix.** `/var/lib/patchcensus` is a volume, and [the guide](../../../docs/guide/install.md#in-a-container) says to name it, since `--rm` removes a volume that has no name.

**Test.** `test_m72_` in `tests/regressions/nodes/test_shared_machines.py` compares the file with what `cluster init` writes. The image was not built again. The fix cost nothing.

**Attacked** by a tester: the test fails with the earlier `Containerfile`. The image was not built.
