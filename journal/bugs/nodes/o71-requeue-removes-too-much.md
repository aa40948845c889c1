# O71: a requeued Slurm job removed the user's own files

Found by a tester of the operator's tools. The fix of [O9](o9-requeued-job.md) caused it.

**How it showed.** `store` and `secrets` were removed from a folder that the user had saved as `patchcensus-ID-saved`, and through a link that another user had left.

**Cause.** Earlier runs' folders were found by a pattern.

**Fix.** Only their exact names count. The script enters each one, and sees that it got there by no link, that it is the user's, and that it has a run's log.

**Test.** `test_o71_` in `tests/deploy/test_slurm.py`, under a real Slurm. It fails without the fix, which cost nothing.

**Attacked.** A tester read the change and ran its test under Slurm, and found no fault.
