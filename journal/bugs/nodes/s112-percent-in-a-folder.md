# S112: the Slurm script failed in a folder with `%` in its name

Found by the independent test of buckets and deployment.

**How it showed.** From `my%20study`, no node started.

**Cause.** Slurm expands `%` in `--output`, which held the folder's path.

**Fix.** The script doubles each `%` there.

**Test.** `test_s112_` in `tests/regressions/nodes/test_documented_steps.py`, under a real Slurm.

**Cost.** None.
