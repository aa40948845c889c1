# O401: a cancelled Slurm job could leave its store and credentials

Found by the independent test of the operator's tools.

**How it showed.** `store/` and `secrets/` stayed after 6 of 22 cancels.

**Cause.** As the tester inferred, a further SIGTERM ended the script while it was stopping the cluster.

**Fix.** It ignores that signal from then on. With that line, the tester's 21 cancels left nothing. Slurm's SIGKILL after `KillWait` can still cut a long removal short.

**Test.** `test_o401_` in `tests/deploy/test_slurm.py` sends the signal at that very moment.

**Cost.** None.
