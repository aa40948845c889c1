# O50: another user of a Slurm node could overwrite the submitter's files

Found by a tester of the operator's tools.

**How it showed.** She left links in `/tmp/patchcensus-N` for the next job ids. A node then wrote its note over a file of the submitter's, and its cache into her folder.

**Cause.** `cluster.sbatch` used a folder whose name could be known, whoever had made it.

**Fix.** Each node's folder comes from `mktemp -d`.

**Test.** `test_o50_` in `tests/deploy/test_slurm.py`. The fix cost nothing.

**Attacked.** A tester read the change, and ran the first case again with three users on a real Slurm. It held.

**Attacked again,** with links and a folder at every name in the scratch space that can be guessed, and with a cancel. It held, and the nodes left nothing behind.
