# O70: the last task of a Slurm array stopped the clusters of all the others

Found by a tester of the operator's tools.

**How it showed.** With `sbatch --array`, the other tasks' studies failed once the last task had ended.

**Cause.** That task has the id of the whole array, which `scancel` takes to mean every task.

**Fix.** `cluster.sbatch` names it with its task's number too.

**Test.** `test_o70_` in `tests/deploy/test_slurm.py`, under a real Slurm. It fails without the fix, which cost nothing.

**Attacked.** A tester read the change and ran its test under Slurm, and found no fault.
