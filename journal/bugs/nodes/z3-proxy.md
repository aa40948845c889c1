# Z3: with a proxy in the environment, no ledger formed

Found by a tester of the operator's manual.

**How it showed.** With `https_proxy` set and host names for the control nodes, all waited for a quorum. `ledger backup` said the same of a healthy cluster.

**Cause.** Our calls to etcd, and those of etcd and etcdctl, went to the proxy. Only loopback was exempt, and every test used that.

**Fix.** None of them uses a proxy. `cluster.sbatch` exempts the control nodes for its command.

**Test.** `tests/regressions/security/test_proxies.py`. The fix cost nothing.
