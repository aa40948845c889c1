# O210: `cluster up` gave up during a sound restore

Found in [the repeats of the tests](../clients/t103-tests-that-come-and-go.md), and by [the check of the promises](../../checks/promise-check-11.md).

**How it showed.** On busy cores, `cluster up` failed after 20 s, while the control nodes were still joining one by one.

**Cause.** It took any node's reason for waiting as a sign that the cluster was stuck.

**Fix.** The 20 s do not run during the first minute while every control node is up, and one is starting or waits for a quorum that can come.

**Test.** `test_cluster_up_waits_for_a_ledger_that_is_slow_to_form` in `tests/cluster/test_keeping_disks.py`.

**Cost.** If a ledger does not form although all its nodes run, `cluster up` says so up to a minute later.
