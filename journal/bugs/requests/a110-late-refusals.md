# A110, K112: a request that could not succeed was accepted, and failed later

Found by the independent test of the guards, and listed in the manual's known issues.

**How it showed.** A ranking with 1.1 million vertices got 202, and then failed. So did a change between two maps whose CRSs alone differ.

**Cause.** The first check lay in the job's first pass. The second needs the CRS, which the ledger's records lack.

**Fix.** Candidates are checked as they are placed. A job with shapes or with several maps is checked against its maps' manifests before it is accepted, by the same `fit_job` as on one machine.

**Tests.** `test_a110_` and `test_k112_` in `tests/regressions`, and `test_refusals` in `tests/cluster/test_cluster_change.py`.

**Cost.** As in [W106](../page/w106-one-place.md).
