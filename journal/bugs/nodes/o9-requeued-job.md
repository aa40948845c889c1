# O9: a requeued Slurm job stopped at once

Found by a tester of the operator's procedures.

**How it showed.** The second run failed at `mkdir`, and the first run's store and secrets stayed.

**Cause.** The folder was named for the job's id, which a requeue keeps.

**Fix.** The name also has Slurm's count of restarts, and a later run removes the stores and secrets of the earlier ones.

**Test.** `test_a_requeued_job_runs_again`, under a real Slurm. The fix cost nothing.

**Attacked.** A tester requeued a job on three nodes of a real Slurm, and it ran again. But the removal also took `store` from a user's own `patchcensus-ID-saved`, and followed a link of such a name (O71).
